package ledger

import (
	"bytes"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A waiting leader that does not reach a witness's leader asks through a follower of either ledger, in the envelopes of
// forward.go. A suspended proxy may deliver an answer from before a rollback, so each answer returns its query's nonce.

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

func (r *Replica) newDirectRoute(sender string) witnessRoute {
	return witnessRoute{sender: sender, key: sender, send: func(frame []byte) { r.env.Send(sender, frame) }}
}

// appendNoncePrefix appends what identifies this leader's poll.
func (r *Replica) appendNoncePrefix(encoded []byte) []byte {
	return wire.AppendUint(wire.AppendUint(encoded, r.self.incarnation), r.hardState.Term)
}

// sendProxiedQueries sends query through one proxy of each ledger, which changes with each round.
func (p *witnessPoll) sendProxiedQueries(witness *polledWitness, query []byte) {
	r := p.replica
	silence := r.env.Elapsed() - witness.lastDirectAt
	if silence < witnessProxyDelay || len(witness.Replicas) == 0 || p.wait == nil && !witness.isProxied {
		return
	}
	nonce := wire.AppendUint(r.appendNoncePrefix(nil), r.env.Elapsed())
	frame := clientwire.WitnessFrame{Kind: clientwire.KindWitnessProxied, Items: [][]byte{nonce, query}}.Encode()
	proxy := witness.Replicas[p.roundCount%len(witness.Replicas)]
	witness.isConnected[proxy] = true
	for index, name := range witness.Replicas {
		if name != proxy {
			r.env.Send(proxy, clientwire.Envelope{Kind: clientwire.KindForward, ReplicaIndex: index, Frame: frame}.Encode())
		}
		if silence >= ownProxyDelay && len(r.peers) > 0 {
			r.sendAgentFrame(r.peers[p.roundCount%len(r.peers)], frameToAgent, name, frame)
		}
	}
}

// receiveFromOwnProxy handles a proxied frame that a peer has received from the other ledger's leader.
func (r *Replica) receiveFromOwnProxy(from agentRoute, frame []byte) error {
	return r.proposer.witnesses.receiveProxiedFrame(witnessRoute{
		sender: from.name, key: from.name + " " + from.proxy.name, send: func(reply []byte) { r.sendToAgent(from, reply) },
	}, frame)
}

// receiveFromForeignProxy handles the envelope in which proxy passes a frame of its own leader.
func (r *Replica) receiveFromForeignProxy(proxy string, frame []byte) error {
	envelope, err := clientwire.DecodeEnvelope(frame)
	if err != nil {
		return err
	}
	return r.proposer.witnesses.receiveProxiedFrame(witnessRoute{sender: proxy, key: proxy, send: func(reply []byte) {
		back := clientwire.Envelope{Kind: clientwire.KindForward, ReplicaIndex: envelope.ReplicaIndex, Frame: reply}
		r.env.Send(proxy, back.Encode())
	}}, envelope.Frame)
}

func (p *witnessPoll) receiveProxiedFrame(route witnessRoute, frame []byte) error {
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
	r := p.replica
	encodedTime, isOwn := bytes.CutPrefix(nonce, r.appendNoncePrefix(nil))
	now, sentAt := r.env.Elapsed(), time.Duration(wire.NewReader(encodedTime).Bounded(uint64(never)))
	// An answer after transitEnd completes the check, so its query must not precede that time.
	if !isOwn || now-sentAt > maxProxiedAnswerAge || sentAt < p.transitEnd && p.transitEnd <= now {
		return nil
	}
	return p.receiveAnswer(route.sender, received, len(frame), true)
}
