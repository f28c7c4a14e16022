package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/internal/transport/rawsocket"
	"github.com/fallowmere/hopgate/ir"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
	pingInterval  = time.Minute
	// maxPendingHandshakes bounds the connections whose client is not known yet.
	maxPendingHandshakes = 1024
	// maxStreamCount bounds the concurrent requests of one HTTP/2 connection.
	maxStreamCount = 1000
	maxHeaderSize  = 8 << 10
	// maxFrameSize bounds the read buffer that each HTTP/2 connection keeps.
	maxFrameSize = 32 << 10
	// receiveWindowSize bounds a connection's request bytes that no handler has read. A connection
	// uploads at most that much per round trip.
	receiveWindowSize = 256 << 10

	// A client's socket reads yield the processor above unpacedBytesPerSecond. Each read counts
	// socketReadOverhead bytes more.
	unpacedBytesPerSecond, unpacedBurstBytes = 256 << 10, 32 << 10
	socketReadOverhead                       = 128
)

// Server serves the API.
type Server struct {
	*http.Server
	limiter   *limiter
	tlsConfig *tls.Config
}

// NewServer returns the API's server. tlsConfig must require a client certificate.
func NewServer(config Config, tlsConfig *tls.Config) Server {
	s := newServer(config)
	s.limiter.reserveMinimumShares(func() int { return len(s.GetNewestRegistry().Records().Clients) })
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // plaintextStream does the encryption.
	return Server{limiter: s.limiter, tlsConfig: tlsConfig, Server: &http.Server{
		Handler: addStreamState(s.newHandler()), ConnState: s.countConnection,
		Protocols: &protocols, DisableGeneralOptionsHandler: true,
		ConnContext: func(ctx context.Context, stream net.Conn) context.Context {
			ctx = context.WithValue(ctx, plaintextStreamKey{}, stream)
			return context.WithValue(ctx, connectionKey{}, stream.(*plaintextStream).socket)
		},
		ErrorLog:          slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxFrameSize,
			MaxReceiveBufferPerConnection: receiveWindowSize,
			SendPingTimeout:               pingInterval, WriteByteTimeout: stallTimeout,
		},
	}}
}

// Serve accepts connections from a TCP listener until Shutdown or Close.
func (s Server) Serve(listener net.Listener) error {
	return s.Server.Serve(pacedListener{
		Listener: listener, tlsConfig: s.tlsConfig, anonymous: s.limiter.getQuota(keys.Identity{}),
		handshakes: transport.NewHandshakeLimiter(transport.ScaleConnectionLimit(maxPendingHandshakes)),
	})
}

type pacedListener struct {
	net.Listener
	tlsConfig *tls.Config
	// anonymous is shared by all connections that have not finished their handshake.
	anonymous  *quota
	handshakes *transport.HandshakeLimiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	wrapped, err := rawsocket.New(socket.(*net.TCPConn))
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	accepted := &connection{PendingConnection: l.handshakes.AddConnection(wrapped)}
	accepted.owner.Store(l.anonymous)
	return newPlaintextStream(accepted, l.tlsConfig), nil
}

type connectionKey struct{}

// connection is a client's socket, below TLS.
type connection struct {
	*transport.PendingConnection
	owner atomic.Pointer[quota]
	// slot is the connection's part of quota.connections, or nil before its client is known.
	slot *reservation
	// isSurplus is set if the client had no room for the connection, which stays under the limits of a handshake.
	isSurplus atomic.Bool

	mutex sync.Mutex
	// window has receiveWindowSize while pausedCount handlers do not read their bodies.
	window      reservation
	pausedCount int
}

// Read passes on a busy client's bytes only after the runnable goroutines have had their turn, for
// one connection at a time and for the clients in turn.
//
// Go has no priorities. Without this, thousands of requests are runnable at once, and Raft's
// heartbeats wait behind them until an election starts (journal/decisions/api-budgets.md).
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.PendingConnection.Read(buffer)
	if owner := c.owner.Load(); count > 0 && !owner.unpacedRate.AllowN(time.Now(), count+socketReadOverhead) {
		turn := &reservation{account: &owner.socketReads}
		<-turn.enqueue(1)
		rawsocket.EnablePreemption()
		runtime.Gosched()
		turn.close()
	}
	return count, err
}

// countConnection counts a connection against its client from its first byte after the handshake,
// and marks it as surplus if the client has too many.
func (s *server) countConnection(stream net.Conn, state http.ConnState) {
	counted := stream.(*plaintextStream).socket
	if state == http.StateClosed && counted.slot != nil {
		counted.slot.close()
	}
	if state != http.StateActive || counted.slot != nil {
		return
	}
	if identity, err := keys.GetPeerIdentity(*stream.(*plaintextStream).getTLSState()); err == nil {
		owner := s.limiter.getQuota(identity)
		if CheckRevocation(identity, s.GetNewestRegistry()) != nil {
			owner = counted.owner.Load() // All revoked certificates have one share, in which they get their error.
		}
		counted.owner.Store(owner)
		counted.slot, counted.window.account = &reservation{account: &owner.connections}, &owner.requestBytes
		if counted.slot.tryAdd(1) {
			counted.Release()
			return
		}
		counted.isSurplus.Store(true)
		time.AfterFunc(headerTimeout, func() { counted.Close() })
		return
	}
	counted.Close()
}

// checkConnection refuses a request on a surplus connection, which then ends.
func checkConnection(writer http.ResponseWriter, request *http.Request) *ir.Error {
	socket, ok := request.Context().Value(connectionKey{}).(*connection)
	if !ok || !socket.isSurplus.Load() {
		return nil
	}
	writer.Header().Set("Connection", "close")
	return ir.Errorf(ir.CodeOverloaded, "the client has its share of this replica, which is at most %d connections; "+
		"close some, use another client, or raise the replica's limit of open files if that is below %d",
		socket.owner.Load().connections.pool.share, transport.UnscaledOpenFileCount)
}

// pauseReading runs wait, during which the request's connection buffers its unread body.
func pauseReading(ctx context.Context, wait func() error) error {
	paused := ctx.Value(connectionKey{}).(*connection)
	if err := paused.addPaused(1); err != nil {
		return toRPCError(err)
	}
	defer paused.addPaused(-1) //nolint:errcheck // A reservation can always shrink.
	return wait()
}

func (c *connection) addPaused(delta int) *ir.Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.window.tryResize(min(c.pausedCount+delta, 1) * receiveWindowSize) {
		return c.window.account.newOverloadedError()
	}
	c.pausedCount += delta
	return nil
}
