package forgetest

import (
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

// NewCoveredDeliveries returns the deliveries from a to b, and from b to c, of messageCount messages from a to c.
// Each is in a checkpoint of its own. The signatures of a are invalid in all but the last.
func (n *Network) NewCoveredDeliveries(messageCount uint64) (toHub, toDestination []*ir.Delivery) {
	var chains [2]ir.Chain
	network, message := n.Registry.Network(), NewMessage(2)
	for height := uint64(1); height <= messageCount; height++ {
		message.Header.ID.Sequence = height
		position := forge.Position{Sequence: height, Height: height, Time: Start, Chain: &chains[0]}
		first, err := n.Deliver(2, position, ir.NewPacket(network, message.Header.Append(nil), nil, message.Attempt))
		n.Check(err)
		if height < messageCount {
			first.Evidence[40] ^= 1
		}
		arrival, err := first.Open(network, position.Time)
		n.Check(err)
		position.Chain = &chains[1]
		second, err := n.Deliver(4, position, arrival.Packets...)
		n.Check(err)
		toHub, toDestination = append(toHub, first), append(toDestination, second)
	}
	return toHub, toDestination
}
