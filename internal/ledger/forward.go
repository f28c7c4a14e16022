package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// An agent that cannot reach the leader uses another member as a proxy. The proxy keeps no state: each
// frame names its final receiver.

// agentRoute is how frames reach an agent.
type agentRoute struct {
	name string
	// proxy is nil for an agent that reaches this replica directly.
	proxy *member
}

func (r *Replica) sendToAgent(route agentRoute, frame []byte) {
	if route.proxy == nil {
		r.env.Send(route.name, frame)
	} else {
		r.sendAgentFrame(route.proxy, frameToAgent, route.name, frame)
	}
}

func (r *Replica) sendAgentFrame(peer *member, kind byte, agent string, frame []byte) {
	header := r.startPeerFrame(peer, kind, len(agent)+len(frame))
	r.env.Send(peer.name, append(wire.AppendBytes(header, agent), frame...))
}

// forwardRequest passes the request in an agent's envelope to the member that it names.
func (r *Replica) forwardRequest(agent string, frame []byte) error {
	envelope, err := clientwire.DecodeEnvelope(frame)
	if err != nil {
		return err
	}
	if envelope.ReplicaIndex >= len(r.members) || envelope.ReplicaIndex == r.self.index {
		return fmt.Errorf("replica index %d is not that of a peer", envelope.ReplicaIndex)
	}
	r.sendAgentFrame(r.members[envelope.ReplicaIndex], frameFromAgent, agent, envelope.Frame)
	return nil
}

// receiveAgentFrame handles a frameFromAgent or a frameToAgent.
func (r *Replica) receiveAgentFrame(peer *member, kind byte, reader *wire.Reader) error {
	agent, frame := reader.String(ir.MaxNameSize), reader.Rest()
	if err := reader.Finish(); err != nil {
		return err
	}
	if kind == frameFromAgent && len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindWitnessProxied {
		return r.receiveFromOwnProxy(agentRoute{name: agent, proxy: peer}, frame)
	}
	if kind == frameFromAgent {
		return r.receiveRequest(agentRoute{name: agent, proxy: peer}, frame)
	}
	envelope := clientwire.Envelope{Kind: clientwire.KindForwarded, ReplicaIndex: peer.index, Frame: frame}
	r.env.Send(agent, envelope.Encode())
	return nil
}
