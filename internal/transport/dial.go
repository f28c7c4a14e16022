package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const (
	connectTimeout = 2 * time.Second
	minBackoff     = 10 * time.Millisecond
	// maxConnectBackoff applies while the peer is down, and bounds the delay after its restart.
	maxConnectBackoff = 100 * time.Millisecond
	// maxHandshakeBackoff applies to failed handshakes, which cost both sides far more CPU.
	maxHandshakeBackoff = time.Second
)

// dial is one attempt to connect, from the start of its backoff to the peer's hello.
type dial struct {
	cancel context.CancelFunc
	// isHelloSent is set once the peer may have accepted this attempt.
	isHelloSent bool
}

func (r *Runtime) startDial(remote *peer) {
	attemptContext, cancel := context.WithCancel(r.context)
	attempt := &dial{cancel: cancel}
	remote.dial = attempt
	delay := remote.lastDialTime + remote.backoff - r.getElapsed()
	r.goroutines.Go(func() {
		defer cancel()
		if !timeutil.Sleep(attemptContext, delay) {
			return
		}
		var opened *connection
		maxBackoff := maxConnectBackoff
		tcp, err := r.connectPeer(attemptContext, remote.name)
		if err == nil {
			maxBackoff = maxHandshakeBackoff
			opened, err = openConnection(attemptContext, tcp, r.config.Credentials.ClientConfig(remote.name), true,
				func(opened *connection) error { return r.exchangeHellos(remote, attempt, opened) })
		}
		isInstalled := false
		r.runEvent(func() {
			if remote.dial == attempt {
				isInstalled = r.finishDial(remote, opened, err, maxBackoff)
			}
		})
		if isInstalled {
			r.receiveFrames(remote, opened)
		} else if opened != nil {
			opened.socket.Close()
		}
	})
}

func (r *Runtime) connectPeer(parent context.Context, name string) (net.Conn, error) {
	address, ok := r.config.Resolve(name)
	if !ok || address == "" {
		return nil, ir.Errorf(ir.CodeUnavailable, "process %q is unknown or has no address", name)
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive}
	return dialer.DialContext(parent, "tcp", address)
}

func (r *Runtime) exchangeHellos(remote *peer, attempt *dial, opened *connection) error {
	if err := r.config.checkRevocation(opened.peerIdentity); err != nil {
		return err
	}
	err := errors.New("dial was cancelled")
	r.runEvent(func() {
		if remote.dial == attempt {
			attempt.isHelloSent = true
			_, err = opened.stream.Write(r.createHello().encode())
		}
	})
	if err == nil {
		opened.peerHello, err = readHello(opened.stream)
	}
	return err
}

// finishDial reports whether it has installed opened.
func (r *Runtime) finishDial(remote *peer, opened *connection, err error, maxBackoff time.Duration) bool {
	remote.dial, remote.lastDialTime = nil, r.getElapsed()
	remote.backoff = min(max(2*remote.backoff, minBackoff), maxBackoff)
	switch {
	case err != nil:
		if !remote.isFailureLogged {
			r.config.Logger.Info("peer is unreachable", "peer", remote.name, "error", err)
		}
		remote.isFailureLogged = true
		r.counters.connectionsFailed.Add(1)
		r.counters.framesDropped.Add(uint64(len(remote.queue)))
		remote.clearQueue()
		r.actor.Disconnect(remote.name)
		return false
	case opened.peerHello.isDeclined:
		// The queue waits for the peer's own dial, or else for the next attempt.
		r.markDirty(remote)
		return false
	default:
		r.installConnection(remote, opened)
		return true
	}
}
