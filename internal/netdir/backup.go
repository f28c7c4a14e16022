package netdir

import (
	"os"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// BackupPath is the path on a replica's API address at which an administrator gets a backup of the ledger. A POST
// reports that a backup is saved, with its time in RFC 3339 as the parameter "time".
const BackupPath = "/backup"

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
