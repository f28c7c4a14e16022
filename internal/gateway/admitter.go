package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// GetSubmitter implements statemachine.Machine.
func (*Gateway) GetSubmitter(transaction []byte) string { return ir.ReadClaimedSender(transaction) }

// ResetAdmission implements statemachine.Machine.
func (g *Gateway) ResetAdmission(pending []statemachine.Block) {
	g.admission.ResetAdmission(pending)
}

// ExtendAdmission implements statemachine.Machine.
func (g *Gateway) ExtendAdmission(pending []statemachine.Block) {
	g.admission.ExtendAdmission(pending)
}

// Admit implements statemachine.Machine.
func (g *Gateway) Admit(encoded []byte, now ir.Time) statemachine.Admission {
	return g.admission.Admit(encoded, now)
}

// AdmitUnverified implements statemachine.DeferringMachine.
func (g *Gateway) AdmitUnverified(encoded []byte, now ir.Time) statemachine.Admission {
	return g.admission.AdmitUnverified(encoded, now)
}

// SetApplyLag implements statemachine.LagObserver.
func (g *Gateway) SetApplyLag(lag ir.Duration) { g.admission.SetApplyLag(lag) }

// FlushReports implements statemachine.Machine.
func (g *Gateway) FlushReports(now ir.Time) (reports [][]byte, hasMore bool) {
	return g.admission.FlushReports(now)
}
