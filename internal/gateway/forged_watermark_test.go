package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// journal/bugs/security/forged-watermark-vouches-for-predecessor.md says why a destination must believe that watermark.
func TestKnownIssueStolenKeysExecuteASuccessorWithoutItsPredecessor(t *testing.T) {
	f := newFixture(t)
	f.forgeHubMessages(1, 1000+gateway.RetainedDigests, 0)
	f.pruneHubDigests(1000)
	var successor *ir.Packet
	link := f.GetLink("alpha", "hub")
	link.Filter = func(packet *ir.Packet) bool {
		if readHeader(packet).ChannelSequence == 2 && successor == nil {
			attempt := packet.Attempt
			attempt.Settled = 1
			successor = ir.NewPacket(f.Registry.Network(), packet.Header, packet.Payload, attempt)
		}
		return false
	}
	advance := &ir.AdvanceStream{Destination: hub, Application: "script", Next: 1 << 20}
	id := f.alpha.Execute(newOrderedHubSend(""), advance, newOrderedHubSend(""))[2].Sent[0]
	f.RunUntil(ir.Minute, "the successor's attempt", func() bool { return successor != nil })
	f.Run(ir.Second)
	f.deliverForged(link.ID, successor)
	knownissue.Expect(t, f.getVerdict(id).IsExecuted(), "stolen keys make a genuine message execute after a forged predecessor")
}
