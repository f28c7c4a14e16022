package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
)

// dialStream returns a TLS connection to server on which data has been written.
func dialStream(t *testing.T, server *testProcess, credentials *keys.Credentials, data []byte) *tls.Conn {
	tcp, err := net.Dial("tcp", server.Address())
	requireSuccess(t, err)
	t.Cleanup(func() { tcp.Close() })
	requireSuccess(t, tcp.SetDeadline(time.Now().Add(testTimeout)))
	config := credentials.ClientConfig("")
	config.VerifyConnection = nil // Only the server's checks are under test.
	stream := tls.Client(tcp, config)
	_, _ = stream.Write(data) // A refusal may arrive first. The caller's read reports it.
	return stream
}

func TestServerAcceptsOnlyKnownProcessesWithValidHello(t *testing.T) {
	network := newTestNetwork(t)
	server := network.startProcess("server", loopbackAddress)
	network.addresses.Store("peer", "")
	validCredentials, validHello := network.issueCredentials("peer", keys.KindProcess), hello{}.encode()
	futureHello := slices.Clone(validHello)
	futureHello[len(helloMagic)]++
	frame := []byte{0, 0, 0, 1, 'x'}
	for name, refused := range map[string]struct {
		credentials *keys.Credentials
		hello       []byte
	}{
		"other authority": {newTestNetwork(t).issueCredentials("peer", keys.KindProcess), validHello},
		"client kind":     {network.issueCredentials("peer", keys.KindClient), validHello},
		"unknown name":    {network.issueCredentials("unknown", keys.KindProcess), validHello},
		"own name":        {network.issueCredentials("server", keys.KindProcess), validHello},
		"other version":   {validCredentials, futureHello},
		"other protocol":  {validCredentials, []byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")},
	} {
		_, err := readHello(dialStream(t, server, refused.credentials, slices.Concat(refused.hello, frame)))
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: got %v, expected a closed connection", name, err)
		}
	}
	server.expectNoEvents()
	dialStream(t, server, validCredentials, slices.Concat(validHello, frame))
	server.expectText("peer", "x")
}

func TestDiallerRefusesWrongNameAndWrongAuthority(t *testing.T) {
	network := newTestNetwork(t)
	a := network.startProcess("a", "")
	for _, server := range []*testProcess{network.startProcess("c", loopbackAddress), newTestNetwork(t).startProcess("b", loopbackAddress)} {
		network.addresses.Store("b", server.Address())
		a.sendText("b", "secret")
		a.expectDisconnect("b")
		server.expectNoEvents()
	}
}

func TestOversizedHeaderClosesTheConnection(t *testing.T) {
	network := newTestNetwork(t)
	server := network.startProcess("server", loopbackAddress)
	network.addresses.Store("peer", "")
	stream := dialStream(t, server, network.issueCredentials("peer", keys.KindProcess), binary.BigEndian.AppendUint32(hello{}.encode(), actor.MaxFrameSize+1))
	_, err := io.ReadAll(stream)
	requireSuccess(t, err)
	server.expectDisconnect("peer")
	server.expectNoEvents()
}

func TestCancelledDialDoesNotReplaceNewerConnection(t *testing.T) {
	network := newTestNetwork(t)
	server := network.startProcess("server", loopbackAddress)
	network.addresses.Store("peer", "")
	credentials := network.issueCredentials("peer", keys.KindProcess)
	for _, step := range []hello{
		{incarnation: 1, sequence: 5},
		{incarnation: 1, sequence: 4, isDeclined: true},
		{incarnation: 1, sequence: 6},
		{incarnation: 2, sequence: 1},
	} {
		reply, err := readHello(dialStream(t, server, credentials, hello{incarnation: step.incarnation, sequence: step.sequence}.encode()))
		if err != nil || reply.isDeclined != step.isDeclined {
			t.Errorf("step %+v: reply %+v, error %v", step, reply, err)
		}
	}
}

func TestPendingHandshakeBlocksNeitherPeersNorClose(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", ""), network.startProcess("b", loopbackAddress)
	pending, err := net.Dial("tcp", b.Address())
	requireSuccess(t, err)
	defer pending.Close()
	a.sendText("b", "frame")
	b.expectText("a", "frame")
	requireSuccess(t, b.Close())
	requireSuccess(t, pending.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := pending.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read from the pending connection returned %v, expected EOF", err)
	}
}

func TestSilentConnectionsDoNotKeepAPeerOut(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", ""), network.startProcess("b", loopbackAddress)
	for range 2*maxPendingHandshakes + 1 { // Waiting for their timeouts would outlast the peer's own.
		silent, err := net.Dial("tcp", b.Address())
		requireSuccess(t, err)
		defer silent.Close()
	}
	a.sendText("b", "frame")
	select {
	case <-b.frames:
	case <-a.disconnects:
		t.Fatal("the peer's dial failed")
	}
}

func TestRevokedPeerNeitherSendsNorReceives(t *testing.T) {
	for _, isRevokedFirst := range []bool{false, true} {
		network := newTestNetwork(t)
		a, revoked := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
		revoked.sendText("a", "before")
		a.expectText("b", "before")
		network.generations.Store("b", uint32(1))

		// The first frame meets the open connection, and each later one a new handshake.
		if isRevokedFirst {
			revoked.sendText("a", "vote")
		} else {
			a.sendText("b", "secret")
			a.expectDisconnect("b") // of the dial that follows the close
		}
		a.expectDisconnect("b")
		revoked.expectDisconnect("a")
		revoked.sendText("a", "vote")
		revoked.expectDisconnect("a")
		a.sendText("b", "secret")
		a.expectDisconnect("b")
		a.expectNoEvents()
		revoked.expectNoEvents()

		network.startProcess("b", loopbackAddress).sendText("a", "after")
		a.expectText("b", "after")
	}
}
