package relayer

import (
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
)

// restoreFeed brings a restored ledger the certified stream ends of every other ledger.
type restoreFeed struct {
	host     *agent.Host
	restored *agent.Ledger
	// completed is the last incarnation that is known to have all stream ends.
	completed ir.Incarnation
}

// handleNewLeader polls again, because the ledger may have gone back to a backup from before its stream ends.
func (f *restoreFeed) handleNewLeader() { f.completed = 0 }

func (f *restoreFeed) pollPendingSources() {
	current := f.host.Registry()
	incarnation := current.GetLedger(f.restored.ID).Incarnation
	if incarnation == f.completed {
		return
	}
	f.restored.ListPendingSources(func(sources []ir.LedgerID, err *ir.Error) {
		if err != nil || f.restored.Revision < current.Revision() {
			return
		}
		if len(sources) == 0 {
			f.completed = incarnation
		}
		for _, source := range sources {
			if current.GetLedger(source) != nil {
				f.relayStreamEnds(f.host.Connect(source), incarnation)
			}
		}
	})
}

func (f *restoreFeed) relayStreamEnds(source *agent.Ledger, incarnation ir.Incarnation) {
	source.GetStreamEnds(f.restored.ID, func(ends ir.StreamEnds, err *ir.Error) {
		if err != nil || ends.Incarnation != incarnation {
			return
		}
		source.Certify(ends, func(certificate ir.Quorum, err *ir.Error) {
			if err == nil {
				f.restored.Submit(&ir.StreamEndsTransaction{StreamEnds: ends, Certificate: certificate}, nil)
			}
		})
	})
}
