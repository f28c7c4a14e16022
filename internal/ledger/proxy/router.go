// Package proxy lets an agent that cannot reach the leader use another member as a proxy. The proxy keeps no state:
// each frame names its final receiver.
package proxy

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Route is how frames reach an agent.
type Route struct {
	Name string
	// Proxy is nil for an agent that reaches this replica directly.
	Proxy *group.Member
}

// Router sends frames to agents, and passes on those between an agent and a peer.
type Router struct {
	env   actor.Environment
	group *group.Group
}

// NewRouter returns the router of one member.
func NewRouter(env actor.Environment, members *group.Group) *Router {
	return &Router{env: env, group: members}
}

// SendToAgent sends frame over route.
func (r *Router) SendToAgent(route Route, frame []byte) {
	if route.Proxy == nil {
		r.env.Send(route.Name, frame)
	} else {
		r.sendAgentFrame(route.Proxy, group.FrameToAgent, route.Name, frame)
	}
}

func (r *Router) sendAgentFrame(peer *group.Member, kind byte, agent string, frame []byte) {
	header := r.group.StartFrame(peer, kind, len(agent)+len(frame))
	r.env.Send(peer.Name, append(wire.AppendBytes(header, agent), frame...))
}

// ForwardRequest passes the request in an agent's envelope to the member that it names.
func (r *Router) ForwardRequest(agent string, frame []byte) error {
	envelope, err := clientwire.DecodeEnvelope(frame)
	if err != nil {
		return err
	}
	if envelope.ReplicaIndex >= len(r.group.Members) || envelope.ReplicaIndex == r.group.Self.Index {
		return fmt.Errorf("replica index %d is not that of a peer", envelope.ReplicaIndex)
	}
	r.sendAgentFrame(r.group.Members[envelope.ReplicaIndex], group.FrameFromAgent, agent, envelope.Frame)
	return nil
}

// ReadAgentFrame decodes a group.FrameFromAgent or a group.FrameToAgent of peer.
func ReadAgentFrame(peer *group.Member, reader *wire.Reader) (route Route, frame []byte, err error) {
	route, frame = Route{Name: reader.String(ir.MaxNameSize), Proxy: peer}, reader.Rest()
	return route, frame, reader.Finish()
}

// ForwardReply passes the group.FrameToAgent of peer to the agent that it names.
func (r *Router) ForwardReply(peer *group.Member, reader *wire.Reader) error {
	route, frame, err := ReadAgentFrame(peer, reader)
	if err == nil {
		r.env.Send(route.Name, clientwire.Envelope{Kind: clientwire.KindForwarded, ReplicaIndex: peer.Index, Frame: frame}.Encode())
	}
	return err
}
