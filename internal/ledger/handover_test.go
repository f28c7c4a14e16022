package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestHandoverRedirectsClientsWhileTheSuccessorCampaigns(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, stopLoad := newLoadedGroup(t, seed, useOwnHosts)
		successor := leader.group.Peers[0]
		var refusal *ir.Error
		var status Status
		g.submitNext(leader) // The handover waits for its commit.
		g.world.Post(leader.name, func() {
			leader.env.RunEvent(func() { leader.proposer.startHandover(successor) })
			leader.Submit([]byte("held"), func(_ []byte, err *ir.Error) { refusal, status = err, leader.GetStatus() })
		})
		g.waitUntil("refusal", time.Second, func() bool { return refusal != nil })
		if refusal.Code != ir.CodeNotLeader || !status.Leader || status.SuccessorName != successor.Name {
			t.Errorf("the refusal is %v with the status %+v, expected not_leader from a leader that names %s", refusal, status, successor.Name)
		}
		g.waitUntil("election", time.Second, func() bool { return leader.GetStatus().IsElecting })
		g.waitUntil("successor", time.Second, func() bool { return leader.GetStatus().LeaderName == successor.Name })
		if leader.GetStatus().IsElecting {
			t.Error("IsElecting is set on a follower that knows its leader")
		}
		stopLoad()
		g.checkConvergence()
	})
}
