package node

import (
	"net/http"
	"strconv"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage"
)

// initialDisk is a disk from an initial mark. Such disks can start their ledger without its first-start permit, which
// must then start no second one.
type initialDisk struct {
	storage.Disk
	directory  netdir.Directory
	ledgerName string
}

// ClearGenesis precedes the replica's first vote.
func (d initialDisk) ClearGenesis() error {
	if err := d.directory.DiscardFirstStartPermit(d.ledgerName); err != nil {
		return err
	}
	return d.Disk.ClearGenesis()
}

// newFirstStartHandler serves netdir.FirstStartPath. It lets empty disks start a ledger, so only the operator may call it.
func (n *node) newFirstStartHandler(replica *ledger.Replica) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !requireOperator(response, request, "start a new ledger") {
			return
		}
		token, err := strconv.ParseUint(request.URL.Query().Get("token"), 10, 64)
		if err != nil {
			http.Error(response, "token: "+err.Error(), http.StatusBadRequest)
			return
		}
		if err := n.runEvent(request.Context(), func() { replica.AcceptFirstStart(token) }); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
