package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/fallowmere/hopgate/internal/transport/http2frame"
)

// maxHeldCredit is an eighth of the 4 MiB that net/http lets a response buffer.
const maxHeldCredit = 512 << 10

// secureSocket is a socket above TLS. Each window update that it holds back saves the replica a packet and a wake-up.
// net/http speaks HTTP/2 with prior knowledge on it, because it is no *tls.Conn.
type secureSocket struct {
	*tls.Conn
	writer *http2frame.WindowUpdateWriter
}

func (s secureSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

func (e *endpoint) dialSecureSocket(ctx context.Context, network, address string) (net.Conn, error) {
	opened, err := e.dialSocket(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := e.tlsConfig.Clone()
	host, _, _ := net.SplitHostPort(address) // The dial has accepted address.
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"h2"}
	session := tls.Client(opened, config)
	handshakeContext, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	if err := session.HandshakeContext(handshakeContext); err != nil {
		opened.Close()
		if ctx.Err() == nil && handshakeContext.Err() != nil {
			err = fmt.Errorf("TLS handshake timeout after %s", connectionTimeout)
		}
		return nil, err
	}
	return secureSocket{Conn: session, writer: http2frame.NewWindowUpdateWriter(session, len(http2frame.Preface), maxHeldCredit)}, nil
}
