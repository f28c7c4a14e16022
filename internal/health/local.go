package health

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// logTailSize bounds the part of a log in which its last line is found.
const logTailSize = 16 << 10

// LocalState is what the network directory shows of a process that has run from it. It is zero for any other.
type LocalState struct {
	// PID is 0 unless the process runs.
	PID int
	// IsDataMissing is set if the process is a replica whose data directory is absent or empty.
	IsDataMissing bool
	// IsDiskFull is netdir.Directory.IsDiskFull. Such a process may have been unable to log its end.
	IsDiskFull bool
	// WasKilled is set if the process has ended without logging its end. ExitError is the error that it logged.
	WasKilled bool
	ExitError string
	// CertificateExpiry is that of the certificate with which the process would start.
	CertificateExpiry time.Time
}

// readLocalState leaves out what it cannot read. It only adds detail to a failed probe.
func readLocalState(directory netdir.Directory, process *registry.Process) (local LocalState) {
	lastLine, err := readLastLine(directory.GetLogPath(process.Name))
	if err != nil {
		return local
	}
	state, _ := directory.GetProcessState(process.Name)
	local.PID, local.IsDiskFull = state.PID, directory.IsDiskFull(process.Name)
	var entry struct{ Msg, Error string }
	_ = json.Unmarshal(lastLine, &entry) // A killed process can leave half a line.
	switch {
	case local.PID != 0 || entry.Msg == netdir.LogProcessStopped:
	case entry.Msg == netdir.LogProcessFailed:
		local.ExitError = entry.Error
	default:
		local.WasKilled = true
	}
	if process.Role == registry.RoleReplica {
		entries, err := os.ReadDir(directory.GetDataDirectory(process.Name))
		local.IsDataMissing = errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0
	}
	local.CertificateExpiry = readCertificateExpiry(directory.GetProcessDirectory(process.Name))
	return local
}

// newExternalProcessCheck returns a function that computes ProcessObservation.IsExternal.
func newExternalProcessCheck(directory netdir.Directory, current *registry.Registry) func(*registry.Process) bool {
	residency, err := directory.LoadResidency(current)
	return func(process *registry.Process) bool {
		if err == nil && directory.IsOperator() {
			return !residency.IsHostResident(process)
		}
		return !directory.HasProcessRun(process.Name)
	}
}

// readCertificateExpiry returns zero if keyDirectory, that of a process or a client, has no readable certificate.
func readCertificateExpiry(keyDirectory string) time.Time {
	path := filepath.Join(keyDirectory, keys.CredentialsFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return time.Time{}
	}
	return pair.Leaf.NotAfter
}

func readLastLine(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(info.Size()-logTailSize, 0), logTailSize))
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:], err
}
