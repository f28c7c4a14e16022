package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// Fault is an interval in which ledgers or links are faulty. The report separates the messages that
// it affects: those whose path includes one of them between their send and the end of their floor.
type Fault struct {
	Name    string   `json:"name"`
	Ledgers []string `json:"ledgers,omitempty"`
	// Links are pairs of ledger names, in either order.
	Links [][2]string `json:"links,omitempty"`
	Start time.Time   `json:"start"`
	// End is zero while the fault lasts. For an instantaneous fault it equals Start.
	End time.Time `json:"end,omitzero"`
}

func getFaultsPath(directory netdir.Directory) string {
	return filepath.Join(string(directory), "run", "faults.jsonl")
}

// RecordFault appends fault to the directory's run/faults.jsonl, which every load generator reads
// at the end of its run. A record replaces an earlier one with the same Name and Start.
func RecordFault(directory netdir.Directory, fault Fault) error {
	line, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	path := getFaultsPath(directory)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Close())
}

// EndFaults records the end of each fault that has none yet and for which hasEnded is true.
func EndFaults(directory netdir.Directory, hasEnded func(Fault) bool) error {
	now := time.Now()
	faults, err := loadFaults(directory, now, now)
	for _, fault := range faults {
		if fault.End.IsZero() && hasEnded(fault) {
			fault.End = now
			err = errors.Join(err, RecordFault(directory, fault))
		}
	}
	return err
}

// loadFaults returns the recorded faults that overlap the interval from start to end. It skips
// malformed lines and names them in the error.
func loadFaults(directory netdir.Directory, start, end time.Time) (faults []Fault, err error) {
	contents, err := os.ReadFile(getFaultsPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index, line := range bytes.Split(jsontree.TrimByteOrderMark(contents), []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var fault Fault
		if lineErr := jsontree.DecodeKnownFields(line, &fault); lineErr != nil {
			err = errors.Join(err, newLineError(getFaultsPath(directory), index+1, lineErr))
		} else {
			faults = append(slices.DeleteFunc(faults, fault.isSame), fault)
		}
	}
	return slices.DeleteFunc(faults, func(f Fault) bool { return f.Start.After(end) || !f.End.IsZero() && f.End.Before(start) }), err
}

func (f *Fault) isSame(other Fault) bool { return f.Name == other.Name && f.Start.Equal(other.Start) }

func (f *Fault) isOnRoute(r *route) bool {
	return slices.ContainsFunc(r.hops, func(hop *registry.Profile) bool {
		from, to := hop.From.Name, hop.To.Name
		return slices.Contains(f.Ledgers, from) || slices.Contains(f.Ledgers, to) ||
			slices.Contains(f.Links, [2]string{from, to}) || slices.Contains(f.Links, [2]string{to, from})
	})
}
