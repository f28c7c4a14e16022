package node

import (
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// newClockHandler serves netdir.ClockPath. A step shortens challenge windows, so only the operator may ask for it.
func (n *node) newClockHandler(replica *ledger.Replica) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		caller, err := keys.GetPeerIdentity(*request.TLS)
		if err != nil || caller.Kind != keys.KindProcess || caller.Name != netdir.OperatorTool {
			http.Error(response, "only "+netdir.OperatorTool+" may step the ledger's time", http.StatusForbidden)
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
