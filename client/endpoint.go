package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

const (
	maxResponseSize   = 256 << 20
	connectionTimeout = 10 * time.Second
	// maxConnections per replica hold more streams than a client's share of requests. Without a limit, net/http dials
	// once for each request that finds no free stream.
	maxConnections = 8
)

// dialContext opens every connection. Tests replace it.
var dialContext = (&net.Dialer{Timeout: connectionTimeout}).DialContext

// endpoint is the API of one replica.
type endpoint struct {
	// isForked is set if the last poll found revisions that conflict with those of the client.
	isForked      atomic.Bool
	name, address string
	// lifetime is the client's. No socket outlives it.
	lifetime  context.Context
	tlsConfig *tls.Config
	transport *http.Transport
	service   hopgatev1connect.LedgerServiceClient
	// suspectUntil is the Unix time in nanoseconds until which other replicas are tried first.
	suspectUntil atomic.Int64
	// sockets has each open *socket as a key.
	sockets sync.Map
	monitor latencyMonitor
}

// socket is a connection that its endpoint can close while requests use it.
type socket struct {
	net.Conn
	owner *endpoint
	// stopWatching ends the wait for the end of owner.lifetime.
	stopWatching func() bool
	// receivedAt is the time of the last read, as a duration since openedAt.
	openedAt   time.Time
	receivedAt atomic.Int64
	isSilent   atomic.Bool
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedAt.Store(int64(time.Since(s.openedAt)))
	if err != nil && s.isSilent.Load() {
		err = errSilent
	}
	return count, err
}

// closeIfSilent closes a socket that has received nothing for timeout. Its requests fail with errSilent.
func (s *socket) closeIfSilent(timeout time.Duration) {
	if time.Since(s.openedAt)-time.Duration(s.receivedAt.Load()) >= timeout {
		s.isSilent.Store(true)
		s.Close()
	}
}

func (s *socket) Close() error {
	s.stopWatching()
	s.owner.sockets.Delete(s)
	return s.Conn.Close()
}

func (e *endpoint) dialSocket(ctx context.Context, network, address string) (*socket, error) {
	if e.lifetime.Err() != nil {
		return nil, errClosed
	}
	connected, err := dialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	opened := &socket{Conn: connected, owner: e, openedAt: time.Now()}
	opened.stopWatching = context.AfterFunc(e.lifetime, func() { connected.Close() })
	e.sockets.Store(opened, nil)
	return opened, nil
}

func (e *endpoint) closeSockets() {
	for opened := range e.sockets.Range {
		opened.(*socket).Close()
	}
}

// ranking holds the indices of a ledger's last known leader, of the last one that a read has named, and of the replica
// that last served a read.
type ranking struct{ leader, readLeader, reader atomic.Int32 }

// certificateError is a handshake's failure on the client's own certificate, or on a replica's that it cannot trust.
type certificateError struct{ error }

// newTLSConfig returns the configuration for the replica called name, which also refuses its
// revoked certificates.
func (c *Client) newTLSConfig(name string) *tls.Config {
	config := c.config.NewTLSConfig(name).Clone()
	if getCertificate := config.GetClientCertificate; getCertificate != nil {
		// The replica's alert would name no cause, and can be lost in the reset of the connection.
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := getCertificate(request)
			if err == nil && certificate.Leaf != nil && time.Now().After(certificate.Leaf.NotAfter) {
				return nil, &certificateError{keys.NewExpiryError(certificate.Leaf)}
			}
			return certificate, err
		}
	}
	verifyServer := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if verifyServer != nil {
			if err := verifyServer(state); err != nil && time.Now().After(state.PeerCertificates[0].NotAfter) {
				return err // That is an outage, which a renewal on the replica's host ends.
			} else if err != nil {
				return &certificateError{err}
			}
		}
		minGeneration := c.Registry().GetGeneration(name)
		if minGeneration == 0 {
			return nil
		}
		identity, err := keys.GetPeerIdentity(state)
		if err != nil {
			return err
		}
		if err := identity.CheckGeneration(minGeneration); err != nil {
			return err
		}
		return nil
	}
	return config
}

func (c *Client) newEndpoint(name, address string) *endpoint {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true) // secureSocket does the encryption.
	replica := &endpoint{name: name, address: address, lifetime: c.lifetime, tlsConfig: c.newTLSConfig(name)}
	replica.transport = &http.Transport{
		Protocols: protocols, DisableCompression: true,
		DialTLSContext: replica.dialSecureSocket, MaxConnsPerHost: maxConnections, IdleConnTimeout: time.Minute,
		HTTP2: &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout, WriteByteTimeout: connectionTimeout},
	}
	replica.service = hopgatev1connect.NewLedgerServiceClient(replica, "https://"+address,
		connect.WithReadMaxBytes(maxResponseSize), connect.WithAcceptCompression("gzip", nil, nil))
	return replica
}

// Do implements connect.HTTPClient. It closes the response when the request's context ends, which
// net/http does not do while it waits for more of a streaming request's body.
func (e *endpoint) Do(request *http.Request) (*http.Response, error) {
	if request.ContentLength < 0 { // A stream of messages.
		request = request.WithContext(request.Context())
		request.Body = &messageReader{ReadCloser: request.Body}
	}
	response, err := e.transport.RoundTrip(request)
	if err == nil {
		body := response.Body
		onRead, _ := request.Context().Value(readObserverKey{}).(func())
		response.Body = &cancellableBody{ReadCloser: body, onRead: onRead, stop: context.AfterFunc(request.Context(), func() { body.Close() })}
	}
	return response, err
}

// readObserverKey is the context key of a function that the reader of a response calls whenever bytes have arrived.
type readObserverKey struct{}

type cancellableBody struct {
	io.ReadCloser
	stop func() bool
	// onRead may be nil.
	onRead func()
}

func (b *cancellableBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 && b.onRead != nil {
		b.onRead()
	}
	return count, err
}

func (b *cancellableBody) Close() error {
	b.stop()
	return b.ReadCloser.Close()
}

func (e *endpoint) markSuspect(duration time.Duration) {
	e.suspectUntil.Store(time.Now().Add(duration).UnixNano())
}

func (e *endpoint) isSuspect() bool { return time.Now().UnixNano() < e.suspectUntil.Load() }

// replicaSet is a ledger's replicas at one registry revision.
type replicaSet struct {
	*ranking
	ledgerName string
	isRetired  bool
	endpoints  []*endpoint
}

// getReplicas returns the replicas of ledger, which must be in the client's registry.
func (c *Client) getReplicas(ledger ir.LedgerID) replicaSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.Registry()
	if c.preferred[ledger] == nil {
		c.preferred[ledger] = &ranking{}
	}
	replicas := replicaSet{ranking: c.preferred[ledger], ledgerName: current.GetLedgerName(ledger)}
	replicas.isRetired = current.GetPhase(ledger) == registry.PhaseRetired
	for _, name := range current.GetValidators(ledger).Members {
		if address := current.GetProcess(name).APIAddress; c.endpoints[name] == nil || c.endpoints[name].address != address {
			c.endpoints[name] = c.newEndpoint(name, address)
		}
		replicas.endpoints = append(replicas.endpoints, c.endpoints[name])
	}
	return replicas
}

// findIndex returns the index of the replica called name, or -1.
func (s replicaSet) findIndex(name string) int {
	return slices.IndexFunc(s.endpoints, func(replica *endpoint) bool { return replica.name == name })
}

// observeLeader moves reads to the replica called name if it is a new leader. A known leader does not
// undo a failover, because the client may be unable to reach it.
func (s replicaSet) observeLeader(name string) {
	if index := int32(s.findIndex(name)); index >= 0 && s.readLeader.Swap(index) != index {
		s.leader.Store(index)
		s.reader.Store(index)
	}
}

// selectFrom returns the first index from start on, cyclically, whose replica is not suspect, or
// start if all are.
func (s replicaSet) selectFrom(start int) int {
	for offset := range s.endpoints {
		if index := (start + offset) % len(s.endpoints); !s.endpoints[index].isSuspect() {
			return index
		}
	}
	return start % len(s.endpoints)
}

// selectReader returns the index of the replica on which a read starts.
func (c *Client) selectReader(replicas replicaSet) int {
	index, count := int(replicas.reader.Load()), len(replicas.endpoints)
	if c.config.PreferFollowers && index == int(replicas.leader.Load()) {
		// The search is cyclic, so the leader is tried last.
		index = (index + 1) % count
	}
	return replicas.selectFrom(index)
}
