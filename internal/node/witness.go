package node

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

// newSkipWitnessHandler serves netdir.SkipWitnessPath. It disables a rollback check, so only the operator may call it.
func (n *node) newSkipWitnessHandler(replica *ledger.Replica) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !requireOperator(response, request, "skip a witness") {
			return
		}
		var ids []ir.LedgerID
		for _, text := range request.URL.Query()["ledger"] {
			id, err := strconv.ParseUint(text, 10, 16)
			if err != nil {
				http.Error(response, "ledger: "+err.Error(), http.StatusBadRequest)
				return
			}
			ids = append(ids, ir.LedgerID(id))
		}
		var isSkipped bool
		keepsClockCheck := request.URL.Query().Has("keep_clock_check")
		operatorTime, err := strconv.ParseUint(request.URL.Query().Get("operator_time"), 10, 63)
		if keepsClockCheck && err != nil {
			http.Error(response, "operator_time: "+err.Error(), http.StatusBadRequest)
			return
		}
		var refusal *ir.Error
		if err := n.runEvent(request.Context(), func() {
			for _, blocker := range replica.ListBlockers() {
				if keepsClockCheck && blocker.Reason == witness.BlockClock {
					ids = slices.DeleteFunc(ids, func(id ir.LedgerID) bool { return id == blocker.Ledger })
				}
			}
			if isClockOnly := request.URL.Query().Has("clock_only"); isClockOnly || request.URL.Query().Has("keep_evidence") {
				ids = slices.DeleteFunc(ids, func(id ir.LedgerID) bool {
					return !slices.ContainsFunc(replica.ListBlockers(), func(blocker witness.Blocker) bool {
						return blocker.Ledger == id && !blocker.IsContradiction() && (!isClockOnly || blocker.Reason == witness.BlockClock)
					})
				})
			}
			if keepsClockCheck {
				isSkipped, refusal = replica.SkipRestoredWitnesses(ids, ir.Time(operatorTime))
			} else {
				isSkipped = replica.SkipWitnesses(ids)
			}
		}); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if refusal != nil {
			http.Error(response, refusal.Detail, http.StatusConflict)
			return
		}
		_ = json.NewEncoder(response).Encode(isSkipped) // It fails only if the client has left.
	})
}
