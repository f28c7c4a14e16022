package recovery

import (
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// Restart precedes the loss of this replica's log to the leader of term. A log with an entry of that term has
// every committed entry that this replica is about to drop.
func (r *Recovery) Restart(term uint64) {
	r.isCurrent, r.hasTarget, r.answers = false, false, nil
	if floor := (raftlog.Position{Term: term}); r.floor.IsBefore(floor) {
		r.floor = floor
	}
}

// AbandonDisk sets the log and the state aside, and continues in term with empty ones.
func (r *Recovery) AbandonDisk(term uint64) {
	r.env.Logger().Warn("setting the data aside, because the ledger was restored or forced to recover without its "+
		"last entries", "ledger", r.group.Ledger, "last_term", r.log.GetLast().Term, "last_index", r.log.GetLast().Index)
	r.lifecycle.Suspend(func() {
		disk, resetTerm := r.config.Disk, term
		if disk.HasLostData() && disk.GetResetTerm() == 0 {
			resetTerm = 0 // The earlier loss may include entries of term.
		}
		disk.Abandon()
		eventloop.CheckError(disk.ResetForTerm(resetTerm))
		r.lifecycle.OpenSession()
		r.lifecycle.JoinRaft(term, r.group.Self.GetRaftID())
	})
}

// DrawIncarnation gives this replica a multiple of 16 other than 0. See group.Member.AcceptsProvenPosition.
func (r *Recovery) DrawIncarnation() {
	r.group.Self.Incarnation = (r.env.Random().Uint64()^uint64(r.env.Now().UnixNano()))&^15 | 16
}

// ResetDisk sets corrupt data aside and recovers from the peers.
func (r *Recovery) ResetDisk() {
	r.round = 0
	r.restartIncarnation(true, func() { eventloop.CheckError(r.config.Disk.Reset()) })
}

// IsDiskReset is true from the loss of the disk's data until the replica is current again.
func (r *Recovery) IsDiskReset() bool { return r.isDiskReset }
