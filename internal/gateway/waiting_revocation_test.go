package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// No genuine attempt replaces the message, and its predecessor never arrives.
func TestRevocationDropsForgedWaitingMessage(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub").ID
	header := ir.Header{
		ID:     ir.MessageID{Stream: hubStream, Sequence: 1000},
		Sender: "admin", Channel: "orders", ChannelSequence: 2, Deadline: f.Now.Add(ir.Hour),
		Extension: ir.HeaderExtension{ApplicationVersion: 1, Predecessor: 999, PredecessorDigest: ir.Hash{1}},
	}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link)}
	f.deliverForged(link, ir.NewPacket(f.Registry.Network(), header.Append(nil), []byte("set:forged"), attempt))
	f.Run(ir.Minute)
	expectEqual(t, "the stalled channels before the revocation", len(f.hub.GetOverview(f.Now).StalledChannels), 1)
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(5 * ir.Second)
	expectEqual(t, "the stalled channels after the revocation", len(f.hub.GetOverview(f.Now).StalledChannels), 0)
}
