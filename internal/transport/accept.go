package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const (
	acceptRetryDelay   = 100 * time.Millisecond
	refusalLogInterval = time.Second
	// maxClientConnections bounds the connections in Config.ServeClient and Config.ServeStatus.
	maxClientConnections = 256
)

func (r *Runtime) acceptConnections() {
	handshakes := NewHandshakeLimiter(ScaleConnectionLimit(maxPendingHandshakes))
	clients := NewHandshakeLimiter(ScaleConnectionLimit(maxClientConnections))
	var nextLogTime atomic.Int64
	reportRefusal := func(err error) {
		r.counters.connectionsFailed.Add(1)
		if now, next := int64(r.getElapsed()), nextLogTime.Load(); now >= next && r.context.Err() == nil &&
			nextLogTime.CompareAndSwap(next, now+int64(refusalLogInterval)) {
			r.config.Logger.Info("inbound connection failed", "error", err)
		}
	}
	for {
		tcp, err := r.listener.Accept()
		if err != nil {
			if !timeutil.Sleep(r.context, acceptRetryDelay) {
				return
			}
			reportRefusal(err)
			continue
		}
		pending := handshakes.AddConnection(tcp)
		r.goroutines.Go(func() {
			opened, err := r.authenticatePeer(pending)
			pending.Release()
			if err != nil {
				reportRefusal(err)
				return
			}
			if opened.peerIdentity.Kind == keys.KindClient || opened.isStatusRequest() {
				defer clients.AddConnection(tcp).Release()
			}
			r.serveConnection(opened)
		})
	}
}

func (c *connection) isStatusRequest() bool {
	return c.stream.ConnectionState().NegotiatedProtocol != ""
}

func (r *Runtime) authenticatePeer(tcp net.Conn) (*connection, error) {
	config := r.config.Credentials.ServerConfig()
	if r.config.ServeStatus != nil {
		config.NextProtos = []string{r.config.StatusProtocol}
	}
	return openConnection(r.context, tcp, config, false, func(opened *connection) (err error) {
		identity := opened.peerIdentity
		if identity.Kind == keys.KindClient && r.config.ServeClient != nil {
			return nil
		}
		if err := r.config.checkRevocation(identity); err != nil || opened.isStatusRequest() {
			return err
		}
		if _, ok := r.config.Resolve(identity.Name); !ok || identity.Kind != keys.KindProcess || identity.Name == r.config.Name {
			return ir.Errorf(ir.CodeUnauthorized, "%s %q is not a peer of %q", identity.Kind, identity.Name, r.config.Name)
		}
		opened.peerHello, err = readHello(opened.stream)
		return err
	})
}

func (r *Runtime) serveConnection(opened *connection) {
	if opened.peerIdentity.Kind == keys.KindClient || opened.isStatusRequest() {
		defer opened.socket.Close()
		defer context.AfterFunc(r.context, func() { opened.socket.Close() })()
		if opened.isStatusRequest() {
			defer time.AfterFunc(handshakeTimeout, func() { opened.socket.Close() }).Stop()
			r.config.ServeStatus(opened.peerIdentity, opened.stream, r.runEvent)
		} else {
			r.config.ServeClient(r.context, opened.peerIdentity, opened.stream, r.runEvent)
		}
		return
	}
	var remote *peer
	isInstalled := false
	r.runEvent(func() {
		remote = r.getPeer(opened.peerIdentity.Name)
		reply := r.createHello()
		reply.isDeclined = r.isSuperseded(remote, opened.peerHello)
		if _, err := opened.stream.Write(reply.encode()); err == nil && !reply.isDeclined {
			r.installConnection(remote, opened)
			isInstalled = true
		}
	})
	if isInstalled {
		r.receiveFrames(remote, opened)
	}
	opened.socket.Close()
}

// isSuperseded decides simultaneous dials before either carries a frame, so that none is lost or
// reordered. If both hellos are in flight, the dial of the lesser name wins. A hello that is older
// than the peer's hello on the current connection belongs to a dial that the peer has cancelled.
// Any other dial means that the peer has restarted or lost the current connection.
func (r *Runtime) isSuperseded(remote *peer, received hello) bool {
	if current := remote.connection; current != nil {
		return received.incarnation == current.peerHello.incarnation && received.sequence < current.peerHello.sequence
	}
	return remote.dial != nil && remote.dial.isHelloSent && r.config.Name < remote.name
}
