// Package admissionscan rebuilds a machine's view of the pending transactions from the log.
package admissionscan

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// MaxScanBytes is about what one event of a scan reads. Other events run in the scanInterval after it.
const (
	MaxScanBytes = 2 * raftlog.MaxBlockSize
	scanInterval = time.Millisecond
)

// Scan rebuilds the machine's admission state on a new leader, from the blocks that are not applied yet.
// Only the finality delay bounds those, so the leader sends heartbeats and serves reads between its events.
type Scan struct {
	env      *eventloop.Loop
	machine  Machine
	log      *raftlog.Log
	applied  *raftlog.Applied
	cursor   raftlog.BlockCursor
	endIndex uint64
	timer    eventloop.Deadline
}

// Machine is the part of a statemachine.Machine that has the admission state.
type Machine interface {
	ResetAdmission(pending []statemachine.Block)
	ExtendAdmission(pending []statemachine.Block)
}

// New returns a scan that is not running. It only reads log and applied.
func New(env *eventloop.Loop, machine Machine, log *raftlog.Log, applied *raftlog.Applied) *Scan {
	return &Scan{env: env, machine: machine, log: log, applied: applied}
}

// Stop ends the scan, and leaves the admission state incomplete.
func (s *Scan) Stop() {
	s.timer.Stop()
	s.cursor, s.endIndex = raftlog.BlockCursor{}, 0
}

// GetRemainingCount returns the number of entries that a running scan has not read.
func (s *Scan) GetRemainingCount() uint64 { return s.endIndex - s.cursor.Index }

// IsRunning reports whether the admission state is incomplete.
func (s *Scan) IsRunning() bool { return s.cursor.Index < s.endIndex }

// Start reads the blocks that are not applied.
func (s *Scan) Start() {
	s.machine.ResetAdmission(nil)
	s.timer.Stop()
	s.cursor, s.endIndex = s.applied.NewBlockCursor(), s.log.GetLast().Index
	s.continueScan()
}

func (s *Scan) continueScan() {
	if s.cursor.Index < s.applied.Index || max(s.cursor.Height, s.cursor.AppliedHeight) < s.applied.Height {
		s.Start() // Applying has overtaken the scan.
		return
	}
	for size := 0; s.IsRunning() && size < MaxScanBytes; {
		entries, err := s.log.Entries(s.cursor.Index+1, s.endIndex+1, raftlog.MaxBlockSize)
		eventloop.CheckError(err)
		var blocks []statemachine.Block
		for _, entry := range entries {
			blocks = append(blocks, s.cursor.ReadBlocks(entry)...)
		}
		s.machine.ExtendAdmission(blocks)
		size += raftlog.GetDataSize(entries)
	}
	if s.IsRunning() {
		s.env.SetDeadline(&s.timer, s.env.Elapsed()+scanInterval, s.continueScan)
	}
}

// Reset ends the scan and empties the admission state.
func (s *Scan) Reset() {
	s.Stop()
	s.machine.ResetAdmission(nil)
}
