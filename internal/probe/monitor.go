package probe

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// PingTimeout is how long a probe waits for the peers' answers.
	PingTimeout = 2 * time.Second
	// BurstGap is the time without a refusal that ends a RefusalBurst.
	BurstGap = 3 * time.Second
	// pingInterval bounds the pings per peer, however many probes run.
	pingInterval = 250 * time.Millisecond
	// usePeriod is how long a peer stays in use after the actor's last frame to it.
	usePeriod = 10 * time.Second
)

// The first bytes are above the frame kinds of the ledgers and the agents.
var pingFrame, pongFrame = []byte{0x7e, Version}, []byte{0x7f, Version}

// Monitor sits between an actor and its environment, and sends nothing unless a probe runs. It is the
// actor's Environment. Its methods run on the actor's thread.
type Monitor struct {
	actor.Environment
	peers    map[string]*peerTimes
	refusals map[refusalKey]*refusalTimes
}

// peerTimes are monotonic times. usedUntil and nextPingAt start in the past.
type peerTimes struct{ usedUntil, nextPingAt, receivedAt time.Duration }

type refusalKey struct {
	submitter Submitter
	code      ir.Code
}

type refusalTimes struct {
	count           uint64
	firstAt, lastAt time.Duration
}

// NewMonitor returns a Monitor that passes the actor's calls to env.
func NewMonitor(env actor.Environment) *Monitor {
	return &Monitor{Environment: env, peers: map[string]*peerTimes{}, refusals: map[refusalKey]*refusalTimes{}}
}

// MarkUsed makes probes ping the peer called name for usePeriod.
func (m *Monitor) MarkUsed(name string) {
	peer := m.peers[name]
	if peer == nil {
		peer = &peerTimes{}
		m.peers[name] = peer
	}
	peer.usedUntil = m.Elapsed() + usePeriod
}

// Send implements actor.Environment.
func (m *Monitor) Send(to string, frame []byte) {
	m.MarkUsed(to)
	if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindReply {
		if reply, err := clientwire.DecodeReply(frame); err == nil && reply.Err != nil {
			m.CountRefusal(Submitter{Name: to}, reply.Err.Code)
		}
	}
	m.Environment.Send(to, frame)
}

// SendParts implements actor.Environment. No reply is sent in parts.
func (m *Monitor) SendParts(to string, head, tail []byte) {
	m.MarkUsed(to)
	m.Environment.SendParts(to, head, tail)
}

// CountRefusal records a refusal. Send does so for those that go to processes.
func (m *Monitor) CountRefusal(submitter Submitter, code ir.Code) {
	key := refusalKey{submitter: submitter, code: code}
	burst, now := m.refusals[key], m.Elapsed()
	if burst == nil || now-burst.lastAt > BurstGap {
		burst = &refusalTimes{firstAt: now}
		m.refusals[key] = burst
	}
	burst.count++
	burst.lastAt = now
}

// ListRefusals returns Report.Refusals.
func (m *Monitor) ListRefusals() (bursts []RefusalBurst) {
	now := m.Elapsed()
	for key, burst := range m.refusals {
		bursts = append(bursts, RefusalBurst{
			Submitter: key.submitter, Code: key.code, Count: burst.count,
			FirstAge: now - burst.firstAt, LastAge: now - burst.lastAt,
		})
	}
	slices.SortFunc(bursts, func(a, b RefusalBurst) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Code, b.Code))
	})
	return bursts
}

// PingPeers pings the peers in use that pass canAnswer and from which nothing has arrived after the monotonic time since.
// It returns their sorted names.
func (m *Monitor) PingPeers(since time.Duration, canAnswer func(name string) bool) (silent []string) {
	now := m.Elapsed()
	for name, peer := range m.peers {
		if peer.usedUntil > since && peer.receivedAt <= since && name != m.Name() && canAnswer(name) {
			silent = append(silent, name)
		}
	}
	slices.Sort(silent)
	for _, name := range silent {
		if peer := m.peers[name]; now >= peer.nextPingAt {
			peer.nextPingAt = now + pingInterval
			m.Environment.Send(name, pingFrame)
		}
	}
	return silent
}

// RecordArrival notes that a frame of from, or a part of one, has arrived. On a full link an answer to a ping waits behind
// other frames. A cut in the other direction shows at from, which then receives nothing.
func (m *Monitor) RecordArrival(from string) {
	if peer := m.peers[from]; peer != nil {
		peer.receivedAt = m.Elapsed()
	}
}

// WrapActor returns an actor that handles the ping frames and passes all else to inner.
func (m *Monitor) WrapActor(inner actor.Actor) actor.Actor {
	return pingHandler{Actor: inner, monitor: m}
}

type pingHandler struct {
	actor.Actor
	monitor *Monitor
}

func (h pingHandler) Receive(from string, frame []byte) {
	switch h.monitor.RecordArrival(from); {
	case bytes.Equal(frame, pingFrame):
		h.monitor.Environment.Send(from, pongFrame)
	case !bytes.Equal(frame, pongFrame):
		h.Actor.Receive(from, frame)
	}
}
