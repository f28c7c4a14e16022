package netdir

import (
	"os"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// BackupPath is the path on a replica's API address at which an administrator gets a backup of the ledger. A POST
// reports that a backup is saved, with its time in RFC 3339 as the parameter "time".
const BackupPath = "/backup"

// DiskQueryPath is the path on a replica's API address at which OperatorTool asks whether the disk of a stopped replica
// in the same directory is an original.
const DiskQueryPath = "/disk-query"

func (d Directory) getBackupTimePath(replica string) string {
	return d.join("run", replica+".last-backup")
}

// SaveBackupTime records the time of the last backup of the ledger of replica.
func (d Directory) SaveBackupTime(replica string, takenAt time.Time) error {
	return atomicfile.Write(d.getBackupTimePath(replica), []byte(takenAt.Format(time.RFC3339Nano)), publicFileMode)
}

// LoadBackupTime returns the time of SaveBackupTime, or the zero value if the record is missing or damaged.
func (d Directory) LoadBackupTime(replica string) time.Time {
	contents, _ := os.ReadFile(d.getBackupTimePath(replica))
	takenAt, _ := time.Parse(time.RFC3339Nano, string(contents))
	return takenAt
}

func (d Directory) getRestoreProgressPath(ledger string) string {
	return d.join("run", ledger+".restore-progress")
}

// SaveRestoreProgress records the last restore of ledger from a file. The record is no permit, and authorizes nothing.
func (d Directory) SaveRestoreProgress(ledger, progress string) error {
	return atomicfile.Write(d.getRestoreProgressPath(ledger), []byte(progress), publicFileMode)
}

// LoadRestoreProgress returns the record of SaveRestoreProgress, or "" if it cannot be read.
func (d Directory) LoadRestoreProgress(ledger string) string {
	contents, _ := os.ReadFile(d.getRestoreProgressPath(ledger))
	return string(contents)
}
