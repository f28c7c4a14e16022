package ledger

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func (r *Replica) getWitnessParts() witness.Parts {
	return witness.Parts{
		Env: r.env, Group: r.group, Router: r.router, Clock: r.clock, Node: r.node, Uptime: r.uptime, Scan: r.scan,
		Applied: &r.applied, GetIncarnations: r.getIncarnations,
	}
}

func (r *Replica) startWitnessPoll() {
	machine, ok := r.machine.(statemachine.Witnessed)
	if !ok {
		return
	}
	p := &r.proposer
	p.witnesses = witness.NewPoll(r.getWitnessParts(), witness.Leader{
		Admit: r.admitTransaction,
		Include: func(transaction []byte, done func([]byte, *ir.Error)) {
			p.includeOwnTransaction(transaction, statemachine.Timing{}, done)
		},
		CloseBlock:       func() { p.closeBlock(r.env.Elapsed(), false) },
		GetLastBlockTime: func() ir.Time { return p.lastBlockTime },
		NewReadContext:   func() []byte { return r.reads.NewContext(reads.ScopeState) },
		HandleClockStep:  r.updateQuorumClock, HandleWaitEnd: r.notifyWatchers,
	}, machine)
	p.witnesses.SendQueries()
}

// RecordNeighbourLeader is witness.Poll.RecordLeader on a leader.
func (r *Replica) RecordNeighbourLeader(ledger ir.LedgerID, name string) {
	r.env.RunEvent(func() { r.proposer.witnesses.RecordLeader(ledger, name) })
}

// receiveWitnessFrame handles a frame for which clientwire.IsWitnessFrame is true.
func (r *Replica) receiveWitnessFrame(from string, frame []byte) error {
	machine, ok := r.machine.(statemachine.Witnessed)
	if r.node.IsJoined() || !ok || r.recovery.GetPollAge() < witness.DiskAnswerDelay {
		return r.proposer.witnesses.ReceiveFrame(from, frame)
	}
	if r.diskWitness == nil {
		r.diskWitness = witness.NewDisk(r.getWitnessParts(), machine, r.log, r.recovery.ConfirmOwnLog)
	}
	return r.diskWitness.ReceiveFrame(from, frame)
}

// confirmRunningMembers starts the read that uptime needs. Only a leader that serves confirms it, unless its machine is stopped.
// Such a leader needs no read for itself.
func (r *Replica) confirmRunningMembers() {
	isLeaderUnrecorded := r.uptime.IsUnrecorded(r.group.Self) && r.isLeading() && !r.proposer.witnesses.IsBlocking()
	if !isLeaderUnrecorded && !r.uptime.NeedsConfirmation() || !r.isServing() {
		return
	}
	switch machine, ok := r.machine.(statemachine.Witnessed); {
	case !ok || machine.IsStopped():
	case isLeaderUnrecorded:
		r.uptime.RecordLeader()
	default:
		finish := r.uptime.ConfirmMembers()
		r.Read(func(_ statemachine.Machine, err *ir.Error) {
			if err == nil && !machine.IsStopped() && !r.proposer.witnesses.IsBlocking() {
				finish()
			}
		})
	}
}

// ListBlockers returns the ledgers for which this replica waits as a restarted leader.
func (r *Replica) ListBlockers() []witness.Blocker {
	switch blockers := r.proposer.witnesses.ListBlockers(); {
	case !r.proposer.witnesses.IsWaiting():
		return nil
	case r.permits.NeedsRestorePermit():
		return slices.Insert(blockers, 0, witness.Blocker{Ledger: r.config.Ledger, Reason: witness.BlockCopy})
	case r.permits.IsMissing():
		return slices.Insert(blockers, 0, witness.Blocker{Ledger: r.config.Ledger, Reason: witness.BlockPermit})
	default:
		return blockers
	}
}

// SkipWitnesses is witness.Poll.SkipWitnesses on a leader.
func (r *Replica) SkipWitnesses(ledgers []ir.LedgerID) (isSkipped bool) {
	r.env.RunEvent(func() { isSkipped = r.proposer.witnesses.SkipWitnesses(ledgers) })
	return isSkipped
}

// SkipRestoredWitnesses is witness.Poll.SkipRestoredWitnesses on a leader.
func (r *Replica) SkipRestoredWitnesses(ledgers []ir.LedgerID, operatorTime ir.Time) (isSkipped bool, err *ir.Error) {
	r.env.RunEvent(func() {
		awaitsOwnRestore := r.permits.NeedsRestorePermit() || r.permits.IsMissing()
		isSkipped, err = r.proposer.witnesses.SkipRestoredWitnesses(ledgers, operatorTime, awaitsOwnRestore)
	})
	return isSkipped, err
}
