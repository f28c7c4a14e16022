package ledger

import "github.com/fallowmere/hopgate/internal/storage"

// Empty disks never start a ledger by themselves, because it may have run before. The operator declares that it has
// not, to each replica by its token. The token is in memory only, so no file and no repeated request can make that
// declaration for a later process.

// getFirstStartToken returns 0 unless the replica has an empty disk and has not joined its group.
func (r *Replica) getFirstStartToken() uint64 {
	if r.node != nil || r.log == nil || r.hardState.Term > 0 {
		return 0
	}
	return r.self.incarnation
}

// AcceptFirstStart makes the replica a member of a new ledger if token is its Status.FirstStartToken. The caller must
// have read token before the ledger's first start.
func (r *Replica) AcceptFirstStart(token uint64) {
	r.runEvent(func() {
		if token != r.self.incarnation {
			return
		}
		if r.getFirstStartToken() == 0 { // Its peers have accepted theirs first, and it has joined them.
			r.recovery.diskAtStart.WasEmpty = false
			return
		}
		r.env.Logger().Info("starting a new ledger on the empty disk", "ledger", r.config.Ledger)
		r.restartIncarnation(false, func() {
			disk := r.config.Disk
			checkError(disk.ClearLostData())
			checkError(disk.ClearCopy())
			checkError(disk.Log().Append(storage.HardState{Term: genesisTerm}, nil, true)) // Until now it counts as empty.
			checkError(disk.ReloadState())
		})
	})
}
