package transport

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	// maxQueuedSize bounds the bytes that wait for one peer, in its queue and in its socket's backlog.
	maxQueuedSize = 2 * actor.MaxFrameSize
	// queueEntrySize is charged per queued frame, so that empty frames are bounded too.
	queueEntrySize = 48
	// maxRetainedQueueLength is the capacity up to which an emptied queue is reused.
	maxRetainedQueueLength = 256
)

// outboundFrame is one frame: head followed by tail.
type outboundFrame struct{ head, tail []byte }

func (f outboundFrame) getSize() int { return len(f.head) + len(f.tail) }

// peer is the outbound state for one name. At most one of connection and dial is set.
type peer struct {
	name       string
	queue      []outboundFrame
	queuedSize int
	isDirty    bool // listed in Runtime.dirtyPeers
	connection *connection
	dial       *dial
	// backoff is the delay before the next dial, counted from lastDialTime.
	backoff      time.Duration
	lastDialTime time.Duration
	// isFailureLogged limits the log to one failed dial per outage.
	isFailureLogged bool
}

func (p *peer) clearQueue() {
	clear(p.queue)
	p.queue, p.queuedSize = p.queue[:0], 0
	if cap(p.queue) > maxRetainedQueueLength {
		p.queue = nil
	}
}

func (r *Runtime) getPeer(name string) *peer {
	remote, ok := r.peers[name]
	if !ok {
		remote = &peer{name: name}
		r.peers[name] = remote
	}
	return remote
}

func (r *Runtime) queueFrame(to string, frame outboundFrame) {
	switch {
	case frame.getSize() > actor.MaxFrameSize:
		r.config.Logger.Error("dropped an oversized frame", "peer", to, "size", frame.getSize(), "limit", actor.MaxFrameSize)
		r.counters.framesDropped.Add(1)
		return
	case r.getBlockedPeers().outbound[to]:
		r.counters.framesDropped.Add(1)
		return
	case to == r.config.Name:
		owned := append(append([]byte{}, frame.head...), frame.tail...)
		r.addTimer(0, func() { r.actor.Receive(to, owned) })
		return
	}
	remote := r.getPeer(to)
	queuedSize := remote.queuedSize + queueEntrySize + frame.getSize()
	backlogSize := 0
	if remote.connection != nil {
		backlogSize = int(remote.connection.socket.backlogSize.Load())
	}
	if queuedSize+backlogSize > maxQueuedSize {
		r.counters.framesDropped.Add(1)
		return
	}
	remote.queue = append(remote.queue, frame)
	remote.queuedSize = queuedSize
	r.markDirty(remote)
}

func (r *Runtime) markDirty(remote *peer) {
	if !remote.isDirty {
		remote.isDirty, r.dirtyPeers = true, append(r.dirtyPeers, remote)
	}
}

// flushPeers writes the queue of each dirty peer, or dials the peer.
func (r *Runtime) flushPeers() {
	// The actor's Disconnect may append to r.dirtyPeers.
	for index := 0; index < len(r.dirtyPeers); index++ {
		remote := r.dirtyPeers[index]
		r.closeIfRevoked(remote)
		remote.isDirty = false
		switch {
		case len(remote.queue) == 0 || remote.dial != nil:
		case remote.connection == nil:
			r.startDial(remote)
		case !remote.connection.isClosing:
			remote.connection.writeFrames(r.writer, remote.queue)
			r.counters.framesSent.Add(uint64(len(remote.queue)))
			r.counters.bytesSent.Add(uint64(remote.queuedSize - queueEntrySize*len(remote.queue)))
			remote.clearQueue()
		}
	}
	r.dirtyPeers = r.dirtyPeers[:0]
}

// installConnection makes opened the peer's only connection and cancels a dial in progress.
func (r *Runtime) installConnection(remote *peer, opened *connection) {
	if remote.dial != nil {
		remote.dial.cancel()
		remote.dial = nil
	}
	isReplacement := remote.connection != nil && !remote.connection.isClosing
	r.removeConnection(remote)
	// A connection that breaks at once is not redialled in a tight loop.
	remote.connection = opened
	remote.backoff = minBackoff
	remote.isFailureLogged = false
	opened.isActive = true
	r.counters.connections.Add(1)
	r.counters.connectionsOpened.Add(1)
	r.markDirty(remote)
	if isReplacement {
		r.actor.Disconnect(remote.name)
	}
}

func (r *Runtime) removeConnection(remote *peer) {
	if remote.connection != nil {
		remote.connection.socket.Close()
		remote.connection = nil
		r.counters.connections.Add(-1)
		r.markDirty(remote)
	}
}

// closeIfRevoked closes the peer's connection if its certificate was revoked after the handshake.
func (r *Runtime) closeIfRevoked(remote *peer) {
	if remote.connection == nil {
		return
	}
	if err := r.config.checkRevocation(remote.connection.peerIdentity); err != nil {
		r.config.Logger.Warn("connection closed", "peer", remote.name, "error", err)
		r.removeConnection(remote)
		r.actor.Disconnect(remote.name)
	}
}

// releaseConnection keeps the connection of a runtime that does not listen, since the peer could not
// open the next one.
func (r *Runtime) releaseConnection(name string) {
	if remote := r.peers[name]; remote != nil && remote.connection != nil && !remote.connection.isClosing && r.listener != nil {
		remote.connection.requestClose()
	}
}

// resetConnection makes the kernel discard its unsent bytes too.
func (r *Runtime) resetConnection(name string) {
	if remote := r.peers[name]; remote != nil {
		if remote.clearQueue(); remote.connection != nil {
			_ = remote.connection.socket.tcp.SetLinger(0) // It fails only for a closed socket.
			r.removeConnection(remote)
		}
	}
}

// closeIdleConnections runs once per IdleTimeout. Only the dialler of a connection closes it, and
// only if it listens, so that either side can open the next one.
func (r *Runtime) closeIdleConnections() {
	for _, remote := range r.peers {
		if current := remote.connection; current != nil && current.isDialled && !current.isClosing {
			if !current.isActive {
				current.requestClose()
			}
			current.isActive = false
		}
	}
	r.addTimer(r.config.IdleTimeout, r.closeIdleConnections)
}
