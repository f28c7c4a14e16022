package node

import (
	"encoding/json"
	"net/http"

	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/netdir"
)

// maxLossRequestSize exceeds a netdir.LossDeclaration for all members of a ledger.
const maxLossRequestSize = 4096

// lostMember is one generation of a replica. A declaration ends with the revision that replaces it, or with its return.
type lostMember struct {
	name       string
	generation uint32
}

// getMemberLoss implements ledger.Config.GetMemberLoss.
func (n *node) getMemberLoss(name string) recovery.MemberLoss {
	if loss, isDeclared := n.memberLosses.Load(lostMember{name, n.getGeneration(name)}); isDeclared {
		return loss.(recovery.MemberLoss)
	}
	return recovery.MemberPresent
}

// endMemberLoss implements ledger.Config.EndMemberLoss.
func (n *node) endMemberLoss(name string) {
	n.logger.Info("a member that was declared lost has returned", "member", name)
	n.memberLosses.Delete(lostMember{name, n.getGeneration(name)})
}

// serveLossDeclaration serves netdir.LossPath.
func (n *node) serveLossDeclaration(response http.ResponseWriter, request *http.Request) {
	if !requireOperator(response, request, "declare a member lost") {
		return
	}
	var declaration netdir.LossDeclaration
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxLossRequestSize)).Decode(&declaration); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	for name, generation := range declaration.Generations {
		if n.getGeneration(name) != generation {
			http.Error(response, "the replica and the operator's directory have different records of "+name+
				"; copy the newer revisions/ to the other, and restart the replica if that is the one", http.StatusConflict)
			return
		}
	}
	// On the actor's thread, no frame of an excluded member is in progress after the response.
	if err := n.runEvent(request.Context(), func() {
		for name, generation := range declaration.Generations {
			if member := (lostMember{name, generation}); declaration.IsExcludedByAll {
				n.logger.Warn("the operator has declared a member permanently lost", "member", name)
				n.memberLosses.Store(member, recovery.MemberLost)
			} else {
				n.memberLosses.LoadOrStore(member, recovery.MemberExcluded)
			}
		}
	}); err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}
