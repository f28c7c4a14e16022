package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
)

const (
	protocolVersion  = 1
	helloMagic       = "HOPG"
	helloSize        = len(helloMagic) + 1 + 1 + 8 + 8
	handshakeTimeout = 5 * time.Second
)

// hello is the first message in each direction, sent first by the dialler. Its encoding is
// helloMagic, protocolVersion and the fields in order, big-endian.
type hello struct {
	// isDeclined is set in a reply if another connection between the two processes takes precedence.
	isDeclined bool
	// incarnation is drawn at random when a runtime starts.
	incarnation uint64
	// sequence orders the hellos of one incarnation.
	sequence uint64
}

func (r *Runtime) createHello() hello {
	r.helloSequence++
	return hello{incarnation: r.incarnation, sequence: r.helloSequence}
}

func (h hello) encode() []byte {
	encoded := append([]byte(helloMagic), protocolVersion, 0)
	if h.isDeclined {
		encoded[len(encoded)-1] = 1
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, h.incarnation), h.sequence)
}

func readHello(reader io.Reader) (hello, error) {
	var encoded [helloSize]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return hello{}, fmt.Errorf("read the peer's hello: %w", err)
	}
	magic := encoded[:len(helloMagic)]
	fields := encoded[len(helloMagic):]
	if string(magic) != helloMagic {
		return hello{}, ir.Errorf(ir.CodeMalformed, "hello starts with %q, expected %q; check that the address is a transport address", magic, helloMagic)
	}
	if fields[0] != protocolVersion {
		return hello{}, ir.Errorf(ir.CodeMalformed, "peer has transport version %d, expected %d; upgrade the older process",
			fields[0], protocolVersion)
	}
	return hello{
		isDeclined:  fields[1] != 0,
		incarnation: binary.BigEndian.Uint64(fields[2:]),
		sequence:    binary.BigEndian.Uint64(fields[10:]),
	}, nil
}

// openConnection runs the TLS handshake and then exchange, within handshakeTimeout. It closes
// tcp if either fails or parent is cancelled.
func openConnection(parent context.Context, tcp net.Conn, config *tls.Config, isDialled bool, exchange func(*connection) error) (*connection, error) {
	limited, cancel := context.WithTimeout(parent, handshakeTimeout)
	defer cancel()
	stopWatching := context.AfterFunc(limited, func() { tcp.Close() })
	opened := &connection{isDialled: isDialled}
	var err error
	if opened.socket, err = newSocket(tcp); err == nil {
		config.DynamicRecordSizingDisabled = true
		if isDialled {
			opened.stream = tls.Client(opened.socket, config)
		} else {
			opened.stream = tls.Server(opened.socket, config)
		}
		if err = opened.stream.Handshake(); err == nil {
			opened.peerIdentity, err = keys.GetPeerIdentity(opened.stream.ConnectionState())
		}
		if err == nil {
			err = exchange(opened)
		}
	}
	if !stopWatching() {
		err = limited.Err()
	}
	if err != nil {
		tcp.Close()
		return nil, fmt.Errorf("handshake with %s: %w", tcp.RemoteAddr(), err)
	}
	return opened, nil
}
