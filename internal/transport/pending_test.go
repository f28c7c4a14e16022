package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/virtualtime"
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
	pending := NewHandshakeLimiter(maxPendingHandshakes)
	var connections []*hostConnection
	for index := range maxPendingHandshakes + 2 {
		connections = append(connections, &hostConnection{host: byte(min(index, 1))})
		pending.AddConnection(connections[index])
	}
	for index, connection := range connections {
		if expected := index == 1 || index == 2; connection.isClosed != expected {
			t.Errorf("connection %d has isClosed %t, expected %t", index, connection.isClosed, expected)
		}
	}
}

func (c *hostConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestHandshakeSizeIsLimitedUntilRelease(t *testing.T) {
	pending := NewHandshakeLimiter(1).AddConnection(&hostConnection{})
	buffer := make([]byte, 2*maxHandshakeSize)
	if count, err := io.ReadFull(pending, buffer); count != maxHandshakeSize || !errors.Is(err, errHandshakeSize) {
		t.Errorf("%d bytes were read with the error %v, expected %d and errHandshakeSize", count, err, maxHandshakeSize)
	}
	pending.Release()
	_, err := io.ReadFull(pending, buffer)
	requireSuccess(t, err)
}

func TestHandshakeRateServesHostsInTurn(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const connectionCount = handshakeBurst + 2*handshakesPerSecond
		limiter := NewHandshakeLimiter(connectionCount + 1)
		var startedCount atomic.Int64
		for range connectionCount {
			pending := limiter.AddConnection(&hostConnection{host: 1})
			defer pending.Release()
			go func() {
				if _, err := pending.Read(make([]byte, 1)); err == nil {
					startedCount.Add(1)
				}
			}()
		}
		time.Sleep(time.Second)
		_, err := limiter.AddConnection(&hostConnection{host: 2}).Read(make([]byte, 1))
		requireSuccess(t, err)
		if count, limit := startedCount.Load(), int64(handshakeBurst+handshakesPerSecond+2); count > limit {
			t.Errorf("%d handshakes of host 1 started before that of host 2, expected at most %d", count, limit)
		}
	})
}

func TestConnectionLimitsLeaveDescriptorsToStorage(t *testing.T) {
	for maxOpenFiles, expected := range map[int]int{512: 128, 1024: 512, 4096: 3072, 4864: inboundDescriptorCount} {
		if actual := scaleToOpenFiles(inboundDescriptorCount, maxOpenFiles); actual != expected {
			t.Errorf("%d open files permit %d connections, expected %d", maxOpenFiles, actual, expected)
		}
	}
}
