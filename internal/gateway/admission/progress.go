package admission

import (
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/ir"
)

// GetInboundProgress implements the method of linkstate.Gateway.
func (c *Controller) GetInboundProgress(link ir.LinkID, now ir.Time) linkstate.Progress {
	inbound, profile := c.GetInbound(link), c.parts.Block.Registry.GetProfile(link)
	progress := linkstate.Progress{Sequence: inbound.Admitted}
	if profile.Link.ChallengeWindow == 0 {
		return progress
	}
	status := c.parts.Block.Protocols[profile.Link.Protocol].GetStatus(c.speculate(link, now))
	if inbound.Admitted > inbound.Final { // WindowEnd is that of a batch that waits for its finality.
		now = now.Add(-profile.To.FinalityDelay)
	}
	if progress.ClaimedHeight = status.ClaimedHeight; status.WindowEnd != 0 {
		progress.Overdue = max(now.Sub(status.WindowEnd), 0)
	}
	return progress
}
