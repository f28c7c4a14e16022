package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// pendingWorkSlack is the estimated work that a client may have in blocks that are final but not applied.
const pendingWorkSlack = 32 << 20

var estimatedWorkRate = quota.RateLimit{PerSecond: 160 << 20, Burst: 64 << 20}

// GetSubmitter implements statemachine.Machine.
func (*Gateway) GetSubmitter(transaction []byte) string { return ir.ReadClaimedSender(transaction) }

// clientAdmission is the leader's count of each client's estimated work.
type clientAdmission struct {
	rate quota.SharedRate
	// pending is the work that is admitted but not applied. Its limit stops a client whose transactions
	// delay Apply, before the delay makes the leader refuse all clients.
	pending share.Quota
}

// checkClientLoad says whether the leader may admit another transaction of client.
func (g *Gateway) checkClientLoad(client string, now ir.Time) *ir.Error {
	admitted := &g.admission.clients
	delay := g.block.Ledger.FinalityDelay + g.block.Ledger.BlockInterval
	maxPending := pendingWorkSlack + uint64(estimatedWorkRate.PerSecond*int64(delay)/int64(ir.Second))
	if admitted.pending.Used[client] >= maxPending || !admitted.rate.HasTokens(client, now, estimatedWorkRate) ||
		!g.producers.HasWorkTokens(client, now) {
		return producers.NewOverloadError(client)
	}
	return nil
}
