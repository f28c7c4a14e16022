package transport

import (
	"net"
	"testing"
)

type hostConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *hostConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func (c *hostConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestHandshakeLimitClosesTheOldestOfTheBusiestHost(t *testing.T) {
	var pending pendingHandshakes
	var connections []*hostConnection
	for index := range maxPendingHandshakes + 2 {
		connections = append(connections, &hostConnection{host: byte(min(index, 1))})
		pending.addConnection(connections[index])
	}
	for index, connection := range connections {
		if expected := index == 1 || index == 2; connection.isClosed != expected {
			t.Errorf("connection %d has isClosed %t, expected %t", index, connection.isClosed, expected)
		}
	}
}
