package node

import (
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// restorePermits implements permit.Store for the ledger called ledgerName.
type restorePermits struct {
	node       *node
	ledgerName string
	warning    sync.Once
	// applied is the last argument of MarkApplied.
	applied ir.Incarnation
	// spentAtStart is the last incarnation whose permit was spent before this process started.
	spentAtStart ir.Incarnation
}

func (n *node) newRestorePermits(ledgerName string) *restorePermits {
	_, spent := n.Directory.FindRestorePermits(ledgerName)
	return &restorePermits{node: n, ledgerName: ledgerName, spentAtStart: spent}
}

// HasRestore accepts a spent permit only if the directory would have recorded that its incarnation has served: every
// member runs from it, and it is no copy from before that record.
func (p *restorePermits) HasRestore(incarnation ir.Incarnation) bool {
	valid, _ := p.node.Directory.FindRestorePermits(p.ledgerName)
	if incarnation <= valid {
		current := p.node.newest.Load()
		return !netdir.CanStartWithoutPermit(current, current.GetLedgerByName(p.ledgerName).ID, valid)
	}
	return p.node.Directory.HasRestore(p.ledgerName, max(incarnation, p.spentAtStart+1)) && p.areAllMembersResident()
}

func (p *restorePermits) areAllMembersResident() bool {
	current := p.node.newest.Load()
	residency, err := p.node.Directory.LoadResidency(current)
	members := current.GetValidators(current.GetLedgerByName(p.ledgerName).ID).Members
	return err == nil && !slices.ContainsFunc(members, func(name string) bool {
		return residency.CheckProcess(current.GetProcess(name)) != nil
	})
}

func (p *restorePermits) SpendPermit(incarnation ir.Incarnation) (bool, error) {
	isConsumed, err := p.node.Directory.ConsumeRestorePermit(p.ledgerName, incarnation)
	if err != nil {
		p.warning.Do(func() { p.node.logger.Warn("cannot consume the restore permit", "error", err) })
	}
	return isConsumed, err
}

func (p *restorePermits) MarkApplied(incarnation ir.Incarnation) {
	if incarnation == p.applied {
		return
	}
	p.applied = incarnation
	if err := p.node.Directory.MarkRestoreApplied(p.ledgerName, incarnation); err != nil {
		p.node.logger.Warn("cannot record that the restore is applied", "incarnation", incarnation, "error", err)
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
		isConsumed := request.URL.Query().Get("consumed") == "true"
		if err := n.runEvent(request.Context(), func() { replica.FinishRestore(ir.Incarnation(incarnation), isConsumed) }); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
