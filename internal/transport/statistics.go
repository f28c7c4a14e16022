package transport

import "sync/atomic"

// Statistics counts a runtime's traffic since Start. Bytes are frame contents, without overhead.
type Statistics struct {
	FramesSent, BytesSent         uint64
	FramesReceived, BytesReceived uint64
	// FramesDropped counts frames that were oversized, blocked, or for a peer whose queue was full
	// or that could not be dialled. Frames lost with a broken connection count as sent.
	FramesDropped uint64
	// Connections is the number of connections that are open now.
	Connections int
	// ConnectionsOpened and ConnectionsFailed count completed and failed dials and accepts.
	ConnectionsOpened, ConnectionsFailed uint64
}

type counters struct {
	framesSent, bytesSent                atomic.Uint64
	framesReceived, bytesReceived        atomic.Uint64
	framesDropped                        atomic.Uint64
	connections                          atomic.Int64
	connectionsOpened, connectionsFailed atomic.Uint64
}

// GetStatistics returns the current counts. It may be called from an event.
func (r *Runtime) GetStatistics() Statistics {
	c := &r.counters
	return Statistics{
		FramesSent: c.framesSent.Load(), BytesSent: c.bytesSent.Load(),
		FramesReceived: c.framesReceived.Load(), BytesReceived: c.bytesReceived.Load(),
		FramesDropped: c.framesDropped.Load(), Connections: int(c.connections.Load()),
		ConnectionsOpened: c.connectionsOpened.Load(), ConnectionsFailed: c.connectionsFailed.Load(),
	}
}
