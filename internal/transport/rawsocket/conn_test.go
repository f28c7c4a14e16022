package rawsocket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/transport/rawsocket"
)

// largeSize exceeds the kernel's buffers of both ends.
const largeSize = 64 << 20

func connectPair(t *testing.T) (client, server *rawsocket.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrap := func(tcp net.Conn, err error) (wrapped *rawsocket.Conn) {
		if err == nil {
			wrapped, err = rawsocket.New(tcp.(*net.TCPConn))
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { wrapped.Close() })
		return wrapped
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestWriteContinuesAfterTheKernelBufferIsFull(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, largeSize)
	rand.Read(expected)
	go func() {
		defer client.Close()
		if size, err := client.Write(expected); size != largeSize || err != nil {
			t.Errorf("Write returned %d and %v, expected %d", size, err, largeSize)
		}
	}()
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes with the error %v, expected the %d written bytes", len(actual), err, largeSize)
	}
}

func TestDeadlineAndCloseEndTransfers(t *testing.T) {
	client, _ := connectPair(t)
	if err := client.SetDeadline(time.Now().Add(50 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if size, err := client.Write(make([]byte, largeSize)); size == largeSize || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Write without a reader returned %d and %v, expected a timeout", size, err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read without a writer returned %v, expected a timeout", err)
	}
	client.Close()
	if _, err := client.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write after Close returned %v, expected %v", err, net.ErrClosed)
	}
}
