package node

import (
	"net/http"
	"strconv"
	"sync"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/ir"
)

// newPermitConsumer returns the ledger.Config.ConsumeRestorePermit of a replica of the ledger called name.
func (n *node) newPermitConsumer(name string) func(ir.Incarnation) bool {
	var warning sync.Once
	return func(incarnation ir.Incarnation) bool {
		isValid, err := n.Directory.ConsumeRestorePermit(name, incarnation)
		if err != nil {
			warning.Do(func() { n.logger.Warn("cannot consume the restore permit", "error", err) })
		}
		return isValid
	}
}

// newFinishRestoreHandler serves netdir.FinishRestorePath. It lets copied disks serve, so only the operator may call it.
func (n *node) newFinishRestoreHandler(replica *ledger.Replica) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !requireOperator(response, request, "finish a restore") {
			return
		}
		incarnation, err := strconv.ParseUint(request.URL.Query().Get("incarnation"), 10, 8)
		if err != nil {
			http.Error(response, "incarnation: "+err.Error(), http.StatusBadRequest)
			return
		}
		if err := n.runEvent(request.Context(), func() { replica.FinishRestore(ir.Incarnation(incarnation)) }); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
