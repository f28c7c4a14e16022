package node

import (
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// requireOperator reports whether the caller is netdir.OperatorTool, and otherwise responds that it may not do action.
func requireOperator(response http.ResponseWriter, request *http.Request, action string) bool {
	caller, err := keys.GetPeerIdentity(*request.TLS)
	isOperator := err == nil && caller.Kind == keys.KindProcess && caller.Name == netdir.OperatorTool
	if !isOperator {
		http.Error(response, "only "+netdir.OperatorTool+" may "+action, http.StatusForbidden)
	}
	return isOperator
}

// newClockHandler serves netdir.ClockPath. A step shortens challenge windows, so only the operator may ask for it.
func (n *node) newClockHandler(replica *ledger.Replica) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !requireOperator(response, request, "step the ledger's time") {
			return
		}
		offset, err := time.ParseDuration(request.URL.Query().Get("offset"))
		if err != nil {
			http.Error(response, "offset: "+err.Error(), http.StatusBadRequest)
			return
		}
		var refusal *ir.Error
		if err := n.runEvent(request.Context(), func() { refusal = replica.AcceptClockOffset(offset) }); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		} else if refusal != nil {
			http.Error(response, refusal.Detail, http.StatusConflict)
		}
	})
}
