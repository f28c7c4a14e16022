package rawsocket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReadAfterAWaitDelaysAcknowledgements(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	conn, err := New(tcp.(*net.TCPConn))
	if err != nil {
		t.Fatal(err)
	}
	// Without input, no timer of the kernel can change the option.
	conn.input = make([]byte, 1)
	if err := conn.raw.Control(func(descriptor uintptr) {
		conn.tryRead(descriptor)
		if isQuick, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK); isQuick != 0 || err != nil {
			t.Errorf("TCP_QUICKACK is %d with the error %v, expected 0", isQuick, err)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
