package api

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 5 * time.Minute
	pingInterval  = time.Minute
	// maxStreamCount bounds the concurrent requests of one HTTP/2 connection.
	maxStreamCount = 1000
	maxHeaderSize  = 8 << 10
	// maxFrameSize bounds the read buffer that each HTTP/2 connection keeps.
	maxFrameSize = 32 << 10
	// receiveWindowSize bounds a connection's request bytes that no handler has read.
	receiveWindowSize = 1 << 20
)

// NewServer returns the API's server. tlsConfig must require a client certificate.
func NewServer(config Config, tlsConfig *tls.Config) *http.Server {
	s := newServer(config)
	return &http.Server{
		Handler: s.newHandler(), TLSConfig: tlsConfig, ConnState: s.countConnection,
		ErrorLog:          slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxFrameSize,
			MaxReceiveBufferPerConnection: receiveWindowSize,
			SendPingTimeout:               pingInterval, WriteByteTimeout: stallTimeout,
		},
	}
}

// countConnection counts a connection against its client from its first byte after the handshake,
// and closes it if the client has too many.
func (s *server) countConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		if counted, ok := s.connections.LoadAndDelete(connection); ok {
			counted.(*reservation).close()
		}
		return
	}
	if _, isCounted := s.connections.Load(connection); isCounted || state != http.StateActive {
		return
	}
	if identity, err := keys.GetPeerIdentity(connection.(*tls.Conn).ConnectionState()); err == nil {
		counted := &reservation{account: &s.limiter.getQuota(identity).connections}
		if counted.tryAdd(1) {
			s.connections.Store(connection, counted)
			return
		}
		s.Logger.Debug("API connection refused", "client", identity.Name, "error", counted.account.newOverloadedError())
	}
	connection.Close()
}
