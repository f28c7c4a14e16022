package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/virtualtime"
)

// The fake replicas listen in memory, because a real socket would keep virtual time from advancing.
func init() { client.SetDialer(dialMemory) }

// runInVirtualTime runs test on a clock that advances only while all of its goroutines are blocked, so no
// timeout depends on the speed of the machine.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	virtualtime.Run(t, func(t *testing.T) {
		// The clock stops after the last cleanup. Goroutines that wait for a timer must have ended by then.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

func runSubtestInVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { runInVirtualTime(t, test) })
}

var (
	// memoryListeners maps an address to its *memoryListener.
	memoryListeners     sync.Map
	memoryListenerCount atomic.Int64
)

type memoryListener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func listenInMemory() net.Listener {
	listener := &memoryListener{
		address:     &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(memoryListenerCount.Add(1))},
		connections: make(chan net.Conn),
	}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	memoryListeners.Store(listener.address.String(), listener)
	return listener
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	memoryListeners.Delete(l.address.String())
	l.cancel()
	return nil
}

func dialMemory(_ context.Context, _, address string) (net.Conn, error) {
	if value, isListening := memoryListeners.Load(address); isListening {
		listener := value.(*memoryListener)
		dialed, dialedPeer := net.Pipe()
		accepted, acceptedPeer := net.Pipe()
		select {
		case listener.connections <- accepted:
			go forwardBuffered(acceptedPeer, dialedPeer)
			go forwardBuffered(dialedPeer, acceptedPeer)
			return dialed, nil
		case <-listener.lifetime.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

// forwardBuffered copies source to destination through a buffer like that of a socket, and then closes destination.
// Without its latency, a loop of requests without a delay would keep virtual time from advancing.
func forwardBuffered(destination, source net.Conn) {
	const maxChunkCount, maxChunkSize, latency = 1024, 32 << 10, time.Millisecond
	type chunk struct {
		data        []byte
		arrivalTime time.Time
	}
	chunks := make(chan chunk, maxChunkCount)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.arrivalTime))
			_, _ = destination.Write(next.data) // A closed peer discards the data.
		}
	}()
	defer close(chunks)
	for buffer := make([]byte, maxChunkSize); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{data: slices.Clone(buffer[:size]), arrivalTime: time.Now().Add(latency)}
	}
}

// channelMutex is a mutex whose waiters let virtual time advance, which those of a sync.Mutex do not.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }
