package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

func (n *pair) executeOperation(id ir.LedgerID, operation ir.Operation) ir.OperationResult {
	n.t.Helper()
	response := n.submitTransaction(id, n.SignOperations(id, operation))
	if response.Err != nil || response.Results[0].Err != nil {
		n.t.Fatalf("the %T has the response %+v", operation, response)
	}
	return response.Results[0]
}

func (n *pair) reconcileAlpha(operation *ir.Reconcile) {
	n.t.Helper()
	n.executeOperation(alpha, operation)
}

func (n *pair) callGovernance(id ir.LedgerID, request governance.Request) ir.OperationResult {
	n.t.Helper()
	return n.executeOperation(id, &ir.Call{Application: governance.Name, Input: app.EncodeJSON(request)})
}

// proposeFee returns the vote that passes a new proposal of alpha.
func (n *pair) proposeFee(value string) governance.Request {
	n.t.Helper()
	actions := []governance.Action{{Key: "fee", Value: value}}
	result := n.callGovernance(alpha, governance.Request{Method: "propose", Threshold: 1, Actions: actions})
	proposal, err := app.DecodeJSON[governance.Proposal](result.Output)
	n.requireNoError(err)
	return governance.Request{Method: "vote", Home: "alpha", Proposal: proposal.Number, Support: new(true)}
}

func startVotingPair(t *testing.T) *pair {
	t.Helper()
	n := startPair(t, "light_client")
	for _, id := range []ir.LedgerID{alpha, beta} {
		n.callGovernance(id, governance.Request{Method: "set_weight", Account: topology.AdministratorClient, Weight: 1})
	}
	return n
}

func TestProposalAfterARestoreOverridesLostProposals(t *testing.T) {
	n := startVotingPair(t)
	disks := n.backUpAlpha()
	for range 2 {
		n.waitForExecution(n.callGovernance(alpha, n.proposeFee("lost")).Sent[0])
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	vote := n.proposeFee("restored")
	if result := n.callGovernance(alpha, vote); app.DecodeUnsent(result.Output).Count != 1 {
		t.Fatalf("the vote before the reconciliation has the result %+v, expected 1 unsent action", result)
	}
	n.reconcileAlpha(&ir.Reconcile{Application: governance.Name, Channels: true})
	n.waitForExecution(n.callGovernance(alpha, governance.Request{Method: "resume", Proposal: vote.Proposal}).Sent[0])
	query := app.EncodeJSON(governance.Request{Method: "parameter", Home: "alpha", Key: "fee"})
	encoded, refusal := n.GetGateway(beta).QueryApplication(governance.Name, query)
	if execution, err := app.DecodeJSON[governance.Execution](encoded); execution.Value != "restored" {
		t.Errorf("beta's parameter is %+v (%v, %v), expected the value \"restored\"", execution, refusal, err)
	}
}

func TestVoteOnALostProposalCountsForNoOther(t *testing.T) {
	n := startVotingPair(t)
	disks := n.backUpAlpha()
	vote := n.proposeFee("lost")
	n.restartFrom(disks)
	n.restoreAlpha()
	n.proposeFee("restored")
	id := n.callGovernance(beta, vote).Sent[0]
	n.World.RunFor(30 * time.Second)
	if status, _ := n.GetGateway(beta).GetSourceStatus(id); status.Verdict != ir.VerdictApplicationError {
		t.Errorf("the vote has the verdict %s, expected application_error", status.Verdict)
	}
}
