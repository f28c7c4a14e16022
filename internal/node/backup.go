package node

import (
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/ir"
)

// refuseProcesses restricts handler to clients. The API checks a client's role, but admits every process.
func refuseProcesses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if caller, err := keys.GetPeerIdentity(*request.TLS); err != nil || caller.Kind != keys.KindClient {
			http.Error(response, "a backup needs a client with the role administrator", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(response, request)
	})
}

// newBackupHandler serves a GET of netdir.BackupPath.
func (n *node) newBackupHandler(id ir.LedgerID, replica *ledger.Replica) http.Handler {
	return refuseProcesses(&backup.Source{Ledger: id, ReplicaName: n.Name, Replica: replica, RunEvent: n.runEvent, Logger: n.logger})
}

// serveBackupReport serves a POST to netdir.BackupPath.
func (n *node) serveBackupReport(response http.ResponseWriter, request *http.Request) {
	takenAt, err := time.Parse(time.RFC3339Nano, request.URL.Query().Get("time"))
	if err != nil {
		http.Error(response, "time: "+err.Error(), http.StatusBadRequest)
		return
	}
	if now := time.Now(); takenAt.After(now) { // The source's clock is ahead.
		takenAt = now
	}
	if err := n.Directory.SaveBackupTime(n.Name, takenAt); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
	}
}

// serveDiskQuery serves a POST to netdir.DiskQueryPath.
func (n *node) serveDiskQuery(response http.ResponseWriter, request *http.Request) {
	if requireOperator(response, request, "inspect a disk") {
		backup.ServeDiskQuery(response, request, n.Directory, n.newest.Load())
	}
}
