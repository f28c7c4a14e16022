package inspect

import "github.com/fallowmere/hopgate/ir"

// FindUnarchivedTime returns the block time of the oldest retained history record that the archive lacks, or 0.
// It reads that record.
func FindUnarchivedTime(gateway Gateway, archiveCursor uint64) ir.Time {
	if archiveCursor == 0 {
		return 0
	}
	page := gateway.ReadLog(LogHistory, archiveCursor-1, 0)
	if len(page.Records) == 0 {
		return 0
	}
	checkpoint, _ := ir.DecodeHistoryCheckpoint(page.Records[0]) // The gateway encoded it.
	return checkpoint.Time
}
