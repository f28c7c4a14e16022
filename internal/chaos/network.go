package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// editFaultFile replaces the fault file of the process called name with edit's result, or removes
// it if that is nil, and makes the process read it. A file lock serializes concurrent edits.
func (i *Injector) editFaultFile(name, path string, edit func(contents []byte) ([]byte, error)) error {
	lock, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	edited, err := edit(contents)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w; `hopgate chaos heal` removes it", path, err)
	case edited != nil:
		err = atomicfile.Write(path, edited, 0o600)
	case contents != nil:
		err = os.Remove(path)
	default:
		return nil
	}
	return errors.Join(err, i.sendSignal(syscall.SIGUSR2, name))
}

func (i *Injector) removeFaultFile(name, path string) error {
	return i.editFaultFile(name, path, func([]byte) ([]byte, error) { return nil, nil })
}

// editJSON adapts a change of a value to editFaultFile.
func editJSON[T any](change func(*T)) func([]byte) ([]byte, error) {
	return func(contents []byte) ([]byte, error) {
		var value T
		if contents != nil {
			if err := json.Unmarshal(contents, &value); err != nil {
				return nil, err
			}
		}
		change(&value)
		return json.Marshal(value)
	}
}

// editMultiset adds elements to list, or removes one occurrence of each, so that overlapping faults
// are undone independently.
func editMultiset[T comparable](list, elements []T, isAdding bool) []T {
	if isAdding {
		return append(list, elements...)
	}
	for _, element := range elements {
		if index := slices.Index(list, element); index >= 0 {
			list = slices.Delete(list, index, index+1)
		}
	}
	return list
}

// startReversibleFault calls edit for each of processes with isAdding true, and on Undo with false.
func (i *Injector) startReversibleFault(ctx context.Context, record bench.Fault, processes []string, edit func(name string, isAdding bool) error) (*Fault, error) {
	editAll := func(isAdding bool) func(context.Context) error {
		return func(context.Context) (err error) {
			for _, name := range processes {
				err = errors.Join(err, edit(name, isAdding))
			}
			return err
		}
	}
	return i.startFault(ctx, record, editAll(true), editAll(false))
}

// Direction selects the frames that a partition drops, as its processes see them.
type Direction string

// Directions.
const (
	DirectionBoth     Direction = "both"
	DirectionOutbound Direction = "outbound"
	DirectionInbound  Direction = "inbound"
)

// Partition drops the frames between processes and peers. Empty peers means all other processes.
// Clients still reach the replicas' API.
func (i *Injector) Partition(ctx context.Context, processes, peers []string, direction Direction) (*Fault, error) {
	record := i.describeFault("partition", slices.Concat(processes, peers))
	if len(peers) == 0 {
		peers = slices.DeleteFunc(i.listProcesses(), func(name string) bool { return slices.Contains(processes, name) })
	}
	return i.startReversibleFault(ctx, record, processes, func(name string, isAdding bool) error {
		return i.editFaultFile(name, i.directory.GetBlockedPath(name), editJSON(func(blocked *netdir.BlockedPeers) {
			if direction != DirectionInbound {
				blocked.Outbound = editMultiset(blocked.Outbound, peers, isAdding)
			}
			if direction != DirectionOutbound {
				blocked.Inbound = editMultiset(blocked.Inbound, peers, isAdding)
			}
		}))
	})
}

// ShiftClocks adds offset to the wall clocks of processes.
func (i *Injector) ShiftClocks(ctx context.Context, processes []string, offset time.Duration) (*Fault, error) {
	return i.startFileFault(ctx, "clock", processes, i.directory.GetClockPath, offset.String())
}

// ThrottleDisks limits the bytes per second that each replica among processes writes.
func (i *Injector) ThrottleDisks(ctx context.Context, processes []string, bytesPerSecond int) (*Fault, error) {
	return i.startFileFault(ctx, "throttle", processes, i.directory.GetDiskRatePath, strconv.Itoa(bytesPerSecond))
}

// DegradeLedger makes the ledger's replicas drop lossRate of the frames from other processes, and limits the rest to
// bytesPerSecond per replica unless that is 0.
func (i *Injector) DegradeLedger(ctx context.Context, ledger string, lossRate float64, bytesPerSecond int) (*Fault, error) {
	id, err := i.registry.ResolveLedger(ledger)
	if err != nil {
		return nil, err
	}
	replicas := i.listReplicas(id)
	return i.Degrade(ctx, replicas, netdir.Degradation{LossRate: lossRate, BytesPerSecond: bytesPerSecond, ExemptPeers: replicas})
}

// Degrade applies degradation to the frames that processes receive.
func (i *Injector) Degrade(ctx context.Context, processes []string, degradation netdir.Degradation) (*Fault, error) {
	value, err := json.Marshal(degradation)
	if err != nil {
		return nil, err
	}
	return i.startFileFault(ctx, "degrade", processes, i.directory.GetDegradationPath, string(value))
}

// startFileFault writes value to one fault file of each process. Undo removes the files.
func (i *Injector) startFileFault(
	ctx context.Context, action string, processes []string, getPath func(name string) string, value string,
) (*Fault, error) {
	record := i.describeFault(action+" "+value, processes)
	return i.startReversibleFault(ctx, record, processes, func(name string, isAdding bool) error {
		if !isAdding {
			return i.removeFaultFile(name, getPath(name))
		}
		return i.editFaultFile(name, getPath(name), func([]byte) ([]byte, error) { return []byte(value), nil })
	})
}

// listProfiles returns the profiles of the links from the ledger called from to the one called to.
func (i *Injector) listProfiles(from, to string) (profiles []*registry.Profile, err error) {
	ends, err := i.registry.ResolveLedgers([]string{from, to})
	if err != nil {
		return nil, err
	}
	for _, profile := range i.registry.GetOutbound(ends[0]) {
		if profile.To.ID == ends[1] && !profile.Link.Removed {
			profiles = append(profiles, profile)
		}
	}
	if len(profiles) == 0 {
		return nil, ir.Errorf(ir.CodeUnknownLink, "no link joins %s and %s; `hopgate link list` shows the links", from, to)
	}
	return profiles, nil
}

// HaltLink makes the ledger called to refuse the relayers' batches from the ledger called from and,
// unless isOneWay, the reverse. Unlike a pause, the registry does not show it.
func (i *Injector) HaltLink(ctx context.Context, from, to string, isOneWay bool) (*Fault, error) {
	profiles, err := i.listProfiles(from, to)
	if err != nil {
		return nil, err
	}
	var links []ir.LinkID
	replicas := i.listReplicas(profiles[0].To.ID)
	for _, profile := range profiles {
		links = append(links, profile.ID)
		if !isOneWay {
			links = append(links, profile.ID.Reverse())
		}
	}
	if !isOneWay {
		replicas = slices.Concat(replicas, i.listReplicas(profiles[0].From.ID))
	}
	record := bench.Fault{Name: "halt " + from + "," + to, Links: [][2]string{{from, to}}}
	return i.startReversibleFault(ctx, record, replicas, func(name string, isAdding bool) error {
		return i.editFaultFile(name, i.directory.GetHaltedPath(name), editJSON(func(halted *[]ir.LinkID) {
			*halted = editMultiset(*halted, links, isAdding)
		}))
	})
}

// Heal ends every partition, clock offset, link halt, degradation and disk throttle.
func (i *Injector) Heal() (err error) {
	if err := os.MkdirAll(filepath.Dir(i.directory.GetBlockedPath("")), 0o700); err != nil {
		return err
	}
	for _, name := range i.listProcesses() {
		for _, path := range i.directory.ListFaultPaths(name) {
			err = errors.Join(err, i.removeFaultFile(name, path))
		}
	}
	return errors.Join(err, bench.EndFaults(i.directory, func(fault bench.Fault) bool {
		action, _, _ := strings.Cut(fault.Name, " ")
		return slices.Contains([]string{"partition", "clock", "halt", "throttle", "degrade"}, action)
	}))
}
