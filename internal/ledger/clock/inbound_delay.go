package clock

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// GetInboundDelay returns by how much the last frame of peer took longer than its fastest recent one. Unlike the round
// trip, it does not grow while the frames to peer wait.
func (c *Clock) GetInboundDelay(peer *group.Member) time.Duration {
	sampled := &c.members[peer.Index]
	return sampled.monotonic.low - (sampled.elapsed - sampled.monotonic.sampledAt)
}
