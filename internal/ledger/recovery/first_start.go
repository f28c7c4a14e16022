package recovery

import (
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/storage"
)

// Empty disks never start a ledger by themselves, because it may have run before. The operator declares that it has
// not, to each replica by its token. The token is in memory only, so no file and no repeated request can make that
// declaration for a later process.

// GetFirstStartToken returns 0 unless the replica has an empty disk and has not joined its group.
func (r *Recovery) GetFirstStartToken() uint64 {
	if r.node.IsJoined() || r.log == nil || r.node.GetTerm() > 0 {
		return 0
	}
	return r.group.Self.Incarnation
}

// AcceptFirstStart makes the replica a member of a new ledger if token is the result of GetFirstStartToken. The caller must
// have read token before the ledger's first start.
func (r *Recovery) AcceptFirstStart(token uint64) {
	if token != r.group.Self.Incarnation {
		return
	}
	if r.GetFirstStartToken() == 0 { // Its peers have accepted theirs first, and it has joined them.
		r.diskAtStart.wasEmpty = false
		return
	}
	r.env.Logger().Info("starting a new ledger on the empty disk", "ledger", r.group.Ledger)
	r.restartIncarnation(false, func() {
		disk := r.config.Disk
		eventloop.CheckError(disk.ClearLostData())
		eventloop.CheckError(disk.ClearCopy())
		eventloop.CheckError(disk.Log().Append(storage.HardState{Term: genesisTerm}, nil, true)) // Until now it counts as empty.
		eventloop.CheckError(disk.ReloadState())
	})
}
