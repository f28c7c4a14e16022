package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// One event of an admissionScan reads about maxScanBytes. Other events run in the scanInterval after it.
const (
	maxScanBytes = 2 * maxBlockSize
	scanInterval = time.Millisecond
)

// admissionScan rebuilds the machine's admission state on a new leader, from the blocks that are not applied yet.
// Only the finality delay bounds those, so the leader sends heartbeats and serves reads between its events.
type admissionScan struct {
	// index and height are those of the last entry and the last block that were read.
	index, height uint64
	endIndex      uint64
	timer         deadline
}

func (s *admissionScan) isRunning() bool { return s.index < s.endIndex }

func (r *Replica) startAdmissionScan() {
	r.machine.ResetAdmission(nil)
	r.proposer.scan = admissionScan{index: r.applied.index, height: r.applied.height, endIndex: r.log.last.index}
	r.continueAdmissionScan()
}

func (r *Replica) continueAdmissionScan() {
	s := &r.proposer.scan
	if s.index < r.applied.index {
		r.startAdmissionScan() // Applying has overtaken the scan.
		return
	}
	for size := 0; s.isRunning() && size < maxScanBytes; {
		entries, err := r.log.Entries(s.index+1, s.endIndex+1, maxBlockSize)
		checkError(err)
		var blocks []statemachine.Block
		for _, entry := range entries {
			if len(entry.GetData()) > 0 {
				s.height++
				block, _ := decodeBlock(s.height, entry.GetData())
				blocks = append(blocks, block)
			}
		}
		r.machine.ExtendAdmission(blocks)
		s.index += uint64(len(entries))
		size += getDataSize(entries)
	}
	if s.isRunning() {
		r.setDeadline(&s.timer, r.env.Elapsed()+scanInterval, (*Replica).continueAdmissionScan)
	}
}

// readLastBlockTime returns the time of the last block in the log.
func (r *Replica) readLastBlockTime() ir.Time {
	for index := r.log.last.index; index > r.applied.index; index-- {
		entries, err := r.log.Entries(index, index+1, maxBlockSize)
		checkError(err)
		if data := entries[0].GetData(); len(data) > 0 {
			block, _ := decodeBlock(0, data)
			return block.Time
		}
	}
	return r.applied.time
}
