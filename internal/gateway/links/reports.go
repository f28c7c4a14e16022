package links

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
)

// ApplyReport replaces the last report with the same link and reporter.
func (t *Table) ApplyReport(report ir.LinkReport) {
	t.state.LinkReports = slices.DeleteFunc(t.state.LinkReports, func(other ir.LinkReport) bool {
		return other.Link == report.Link && other.Reporter == report.Reporter
	})
	if report.Fault != 0 {
		t.state.LinkReports = append(t.state.LinkReports, report)
	}
}

// ListReports returns the last report of each link and reporter that has a fault, oldest first. The caller must not
// modify or keep the result.
func (t *Table) ListReports() []ir.LinkReport { return t.state.LinkReports }

// GetNextBatchTime implements the method of linkstate.Gateway.
func (t *Table) GetNextBatchTime(id ir.LinkID, sequence uint64) (time ir.Time) {
	if link := t.outbound[id]; link != nil && sequence < link.batches.Next()-1 {
		_, time = link.readTimestamp(max(sequence+1, link.batches.First()))
	}
	return time
}

// FindLastBatch implements the method of linkstate.Gateway.
func (t *Table) FindLastBatch(id ir.LinkID, height uint64) (sequence uint64) {
	link := t.outbound[id]
	if link == nil {
		return 0
	}
	return persist.SearchQueueFromEnd(link.batches.First(), link.batches.Next(), func(sequence uint64) bool {
		batchHeight, _ := link.readTimestamp(sequence)
		return batchHeight > height
	}) - 1
}
