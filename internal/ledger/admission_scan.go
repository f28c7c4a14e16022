package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// One event of an admissionScan reads about maxScanBytes. Other events run in the scanInterval after it.
const (
	maxScanBytes = 2 * maxBlockSize
	scanInterval = time.Millisecond
)

// admissionScan rebuilds the machine's admission state on a new leader, from the blocks that are not applied yet.
// Only the finality delay bounds those, so the leader sends heartbeats and serves reads between its events.
type admissionScan struct {
	blockCursor
	endIndex uint64
	timer    deadline
}

func (s *admissionScan) isRunning() bool { return s.index < s.endIndex }

func (r *Replica) startAdmissionScan() {
	r.machine.ResetAdmission(nil)
	r.proposer.scan = admissionScan{blockCursor: r.applied.newBlockCursor(), endIndex: r.log.last.index}
	r.continueAdmissionScan()
}

func (r *Replica) continueAdmissionScan() {
	s := &r.proposer.scan
	if s.index < r.applied.index || max(s.height, s.appliedHeight) < r.applied.height {
		r.startAdmissionScan() // Applying has overtaken the scan.
		return
	}
	for size := 0; s.isRunning() && size < maxScanBytes; {
		entries, err := r.log.Entries(s.index+1, s.endIndex+1, maxBlockSize)
		checkError(err)
		var blocks []statemachine.Block
		for _, entry := range entries {
			blocks = append(blocks, s.readBlocks(entry)...)
		}
		r.machine.ExtendAdmission(blocks)
		size += getDataSize(entries)
	}
	if s.isRunning() {
		r.setDeadline(&s.timer, r.env.Elapsed()+scanInterval, (*Replica).continueAdmissionScan)
	}
}

// readLastBlock returns the last block in the log as decodeLastBlock does, or only its Time if it is applied.
func (r *Replica) readLastBlock() (statemachine.Block, clockCorrections) {
	for index := r.log.last.index; index > r.applied.index; index-- {
		if entry := r.log.readEntry(index); len(entry.GetData()) > 0 {
			return decodeLastBlock(entry)
		}
	}
	return statemachine.Block{Time: r.applied.time}, r.applied.corrections
}
