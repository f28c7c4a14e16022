package promises

import (
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// Restore is what a ledger says about its restores during a run.
type Restore struct {
	// Offset is that of its incarnation: no earlier sequence or cursor exceeds it.
	Offset uint64
	// At is the time of the restore, or 0 if there were several.
	At time.Duration
}

// SequenceRange is the sequences of a flow from First to Last, inclusive.
type SequenceRange struct{ First, Last uint64 }

func containsSequence(ranges []SequenceRange, sequence uint64) bool {
	return slices.ContainsFunc(ranges, func(r SequenceRange) bool { return r.First <= sequence && sequence <= r.Last })
}

// isRestoredSince reports whether cursor is of an earlier incarnation of ledger.
func (r *recorder) isRestoredSince(ctx context.Context, ledger string, cursor uint64) bool {
	var overview *client.Overview
	err := r.retryRead(ctx, func() (err error) {
		overview, err = r.client.GetOverview(ctx, ledger)
		return err
	})
	return err == nil && cursor > 0 && cursor < ir.Incarnation(overview.GetRestore().GetIncarnation()).GetOffset()
}

// recordRestores reads what the ledgers that were restored during the run may have lost.
func (r *recorder) recordRestores(ctx context.Context) {
	for _, ledger := range r.client.RefreshRegistry(ctx).Records().Ledgers {
		initial := r.initial.GetLedger(ledger.ID)
		if initial == nil || initial.Incarnation == ledger.Incarnation {
			continue
		}
		var overview *client.Overview
		err := r.retryRead(ctx, func() (err error) {
			overview, err = r.client.GetOverview(ctx, ledger.Name)
			return err
		})
		if err != nil {
			r.addError("read the restore of %s: %v", ledger.Name, err)
			continue
		}
		restore := Restore{Offset: ledger.Incarnation.GetOffset()}
		if ledger.Incarnation == initial.Incarnation+1 {
			restore.At = overview.GetRestore().GetTime().AsTime().Sub(r.record.Start)
		}
		r.record.Restores[ledger.Name] = restore
		for _, flow := range r.record.Flows {
			switch ranges := listUnknownRanges(overview, flow); ledger.Name {
			case flow.Destination:
				flow.LostDecisions = ranges
			case flow.Source:
				// A backup that lacks the stream has none of its messages, and the ledger names no range for it.
				if flow.LostSaves = ranges; len(ranges) == 0 {
					flow.LostSaves = []SequenceRange{{First: 1, Last: restore.Offset}}
				}
			}
		}
	}
}

// checkRollbackError makes rolled_back a failed read unless a ledger was restored during the run.
func (r *recorder) checkRollbackError() {
	if err := r.rollbackError.Load(); err != nil && len(r.record.Restores) == 0 {
		r.addError("no ledger was restored, and a read got: %v", *err)
	}
}

func listUnknownRanges(overview *client.Overview, flow *Flow) (ranges []SequenceRange) {
	for _, unknown := range overview.GetRestore().GetUnknownRanges() {
		if unknown.Source == flow.Source && unknown.Destination == flow.Destination && unknown.Application == client.DefaultApplication {
			ranges = append(ranges, SequenceRange{First: unknown.First, Last: unknown.Last})
		}
	}
	return ranges
}
