package witness

import (
	"bytes"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A waiting leader that does not reach a witness's leader asks through a follower of either ledger, in the envelopes of
// package proxy. A suspended proxy may deliver an answer from before a rollback, so each answer returns its query's nonce.

const (
	// witnessProxyDelay is the time without a direct answer after which a witness's followers become proxies.
	witnessProxyDelay = 2 * time.Second
	// ownProxyDelay is that time for the asking leader's followers, which need new connections.
	ownProxyDelay = 6 * time.Second
	// maxProxiedAnswerAge bounds the time from a proxied query to its answer.
	maxProxiedAnswerAge = witnessTransitTime
)

// witnessRoute is the way back to the sender of a witness frame.
type witnessRoute struct {
	// sender is a replica of the other ledger. key also distinguishes the proxies of this one.
	sender, key string
	send        func(frame []byte)
}

func newDirectRoute(env actor.Environment, sender string) witnessRoute {
	return witnessRoute{sender: sender, key: sender, send: func(frame []byte) { env.Send(sender, frame) }}
}

// appendNoncePrefix appends what identifies this leader's poll.
func (p *Poll) appendNoncePrefix(encoded []byte) []byte {
	return wire.AppendUint(wire.AppendUint(encoded, p.parts.Group.Self.Incarnation), p.parts.Node.GetTerm())
}

// sendProxiedQueries sends query through one proxy of each ledger, which changes with each round.
func (p *Poll) sendProxiedQueries(witness *polledWitness, query []byte) {
	silence := p.parts.Env.Elapsed() - witness.lastDirectAt
	if silence < witnessProxyDelay || len(witness.Replicas) == 0 || p.wait == nil && !witness.isProxied {
		return
	}
	nonce := wire.AppendUint(p.appendNoncePrefix(nil), p.parts.Env.Elapsed())
	frame := clientwire.WitnessFrame{Kind: clientwire.KindWitnessProxied, Items: [][]byte{nonce, query}}.Encode()
	proxyName := witness.Replicas[p.roundCount%len(witness.Replicas)]
	witness.isConnected[proxyName] = true
	for index, name := range witness.Replicas {
		if name != proxyName {
			p.parts.Env.Send(proxyName, clientwire.Envelope{Kind: clientwire.KindForward, ReplicaIndex: index, Frame: frame}.Encode())
		}
		if silence >= ownProxyDelay && len(p.parts.Group.Peers) > 0 {
			p.parts.Router.SendToAgent(proxy.Route{Name: name, Proxy: p.parts.Group.Peers[p.roundCount%len(p.parts.Group.Peers)]}, frame)
		}
	}
}

// ReceiveFromOwnProxy handles a proxied frame that a peer has received from the other ledger's leader.
func (p *Poll) ReceiveFromOwnProxy(from proxy.Route, frame []byte) error {
	return p.receiveProxiedFrame(witnessRoute{
		sender: from.Name, key: from.Name + " " + from.Proxy.Name, send: func(reply []byte) { p.parts.Router.SendToAgent(from, reply) },
	}, frame)
}

// ReceiveFromForeignProxy handles the envelope in which proxyName passes a frame of its own leader.
func (p *Poll) ReceiveFromForeignProxy(proxyName string, frame []byte) error {
	envelope, err := clientwire.DecodeEnvelope(frame)
	if err != nil {
		return err
	}
	return p.receiveProxiedFrame(witnessRoute{sender: proxyName, key: proxyName, send: func(reply []byte) {
		back := clientwire.Envelope{Kind: clientwire.KindForward, ReplicaIndex: envelope.ReplicaIndex, Frame: reply}
		p.parts.Env.Send(proxyName, back.Encode())
	}}, envelope.Frame)
}

func (p *Poll) receiveProxiedFrame(route witnessRoute, frame []byte) error {
	nonce, received, err := clientwire.DecodeProxiedWitnessFrame(bytes.Clone(frame))
	if p == nil || err != nil {
		return err
	}
	if received.Kind == clientwire.KindWitnessQuery {
		send := route.send
		route.send = func(answer []byte) {
			send(clientwire.WitnessFrame{Kind: clientwire.KindWitnessProxied, Items: [][]byte{nonce, answer}}.Encode())
		}
		return p.receiveQuery(route, received.Items[0])
	}
	encodedTime, isOwn := bytes.CutPrefix(nonce, p.appendNoncePrefix(nil))
	now, sentAt := p.parts.Env.Elapsed(), time.Duration(wire.NewReader(encodedTime).Bounded(uint64(eventloop.Never)))
	// An answer after transitEnd completes the check, so its query must not precede that time.
	if !isOwn || now-sentAt > maxProxiedAnswerAge || sentAt < p.transitEnd && p.transitEnd <= now {
		return nil
	}
	return p.receiveAnswer(route.sender, received, len(frame), true)
}
