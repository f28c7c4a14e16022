package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// waitStage is how far a ledger has come with its own witnesses. It is 0 at first.
type waitStage uint8

const (
	// stageTimeAgreed is reached if the outage was measured, or if no witness's time is behind the ledger's.
	stageTimeAgreed waitStage = 1 + iota
	// stageRegistryConfirmed is stageConfirmed, except for restored witnesses that have not contradicted the ledger.
	stageRegistryConfirmed
	// stageConfirmed is reached if the answer of every witness agrees with the ledger's state.
	stageConfirmed
	stageServing
)

// waitProgress is a ledger's stage, with the witnesses on which it depends unless it serves.
type waitProgress struct {
	stage     waitStage
	witnesses []ir.LedgerID
}

// progressTable has the highest known stage of each ledger.
type progressTable map[ir.LedgerID]waitProgress

// merge takes the entries of other that are ahead, up to maxStage. A ledger that serves has no dependencies left, so
// its entry also replaces one of maxStage.
func (t progressTable) merge(other progressTable, maxStage waitStage) {
	for id, progress := range other {
		isServing := progress.stage == stageServing
		progress.stage = min(progress.stage, maxStage)
		if progress.stage > t[id].stage || isServing && progress.stage == t[id].stage {
			t[id] = progress
		}
	}
}

// listBelow returns the ledgers below stage among ids and, recursively, the witnesses of the others.
func (t progressTable) listBelow(stage waitStage, ids, ignored []ir.LedgerID) (below []ir.LedgerID) {
	isVisited := map[ir.LedgerID]bool{}
	for queue := slices.Clone(ids); len(queue) > 0; queue = queue[1:] {
		switch id := queue[0]; {
		case isVisited[id] || slices.Contains(ignored, id):
		case t[id].stage < stage:
			below = append(below, id)
		default:
			queue = append(queue, t[id].witnesses...)
		}
		isVisited[queue[0]] = true
	}
	return below
}

// witnessReport is the part of an answer that the asking ledger cannot verify.
type witnessReport struct {
	// time is its ledger's time, or 0 if it is unknown.
	time time.Duration
	// isStopped is set if it has lost blocks itself, and possibly the evidence with them.
	isStopped bool
	progress  progressTable
	// statements is the result of statemachine.Witnessed.ListWitnessedStatements.
	statements [][]byte
	// deliveries is the result of statemachine.Witnessed.ListWitnessedDeliveries.
	deliveries [][]byte
}

func (r *witnessReport) encode() []byte {
	encoded := wire.AppendBool(wire.AppendUint(nil, r.time), r.isStopped)
	for _, items := range [][][]byte{r.statements, r.deliveries} {
		encoded = wire.AppendUint(encoded, len(items))
		for _, item := range items {
			encoded = wire.AppendBytes(encoded, item)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.progress)) {
		progress := r.progress[id]
		encoded = wire.AppendUint(wire.AppendUint(wire.AppendUint(encoded, id), progress.stage), len(progress.witnesses))
		for _, witness := range progress.witnesses {
			encoded = wire.AppendUint(encoded, witness)
		}
	}
	return encoded
}

func decodeWitnessReport(encoded []byte) (*witnessReport, error) {
	reader := wire.NewReader(encoded)
	report := &witnessReport{
		time: time.Duration(reader.Bounded(uint64(clock.MaxValue))), isStopped: reader.Bool(), progress: progressTable{},
	}
	for range reader.Count(1) {
		report.statements = append(report.statements, reader.Blob())
	}
	for range reader.Count(1) {
		report.deliveries = append(report.deliveries, reader.Blob())
	}
	for reader.Remaining() > 0 && reader.Err() == nil {
		id, progress := ir.ReadLedgerID(reader), waitProgress{stage: waitStage(reader.Bounded(uint64(stageServing)))}
		for range reader.Count(1) {
			progress.witnesses = append(progress.witnesses, ir.ReadLedgerID(reader))
		}
		report.progress[id] = progress
	}
	return report, reader.Finish()
}
