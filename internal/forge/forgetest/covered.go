package forgetest

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// NewWithRulesV4 is New with a manifest under which every ledger links its checkpoints.
func NewWithRulesV4(tb testing.TB) *Network {
	n := New(tb)
	for index := range n.Manifest.Ledgers {
		n.Manifest.Ledgers[index].RulesVersion = 4
	}
	var err error
	n.Registry, err = registry.New(n.Manifest)
	n.Check(err)
	return n
}

// NewCoveredBlocks returns, for each hop of messageCount messages from a over hopCount hops, the blocks of the hop's
// receiver. Each message has a checkpoint and a block of its own. In all but the last, the signatures of every
// hop before the destination's are invalid.
func (n *Network) NewCoveredBlocks(hopCount int, messageCount uint64) [][]statemachine.Block {
	network, message := n.Registry.Network(), NewMessage(hopCount)
	chains, blocks := make([]ir.Chain, hopCount), make([][]statemachine.Block, hopCount)
	for height := uint64(1); height <= messageCount; height++ {
		message.Header.ID.Sequence = height
		packets, now := []*ir.Packet{ir.NewPacket(network, message.Header.Append(nil), nil, message.Attempt)}, Start
		for index, link := range message.Attempt.Path[:hopCount] {
			position := forge.Position{Sequence: height, Height: height, Time: now, Chain: &chains[index]}
			delivery, err := n.Deliver(link, position, packets...)
			n.Check(err)
			if height < messageCount && index < hopCount-1 {
				delivery.Evidence[40] ^= 1
			}
			now = now.Add(n.Registry.GetProfile(link).Link.ChallengeWindow)
			arrival, err := delivery.Open(network, now)
			n.Check(err)
			packets, blocks[index] = arrival.Packets, append(blocks[index], statemachine.Block{
				Height: height, Time: now, Transactions: [][]byte{delivery.Encode()},
			})
		}
	}
	return blocks
}
