package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	source := rand.NewChaCha8([32]byte{1})
	sizes := []int{0, 1, readBufferSize - frameHeaderSize, readBufferSize, maxRecordSize - 2, maxRecordSize, actor.MaxFrameSize}
	for range 2000 {
		sizes = append(sizes, rand.New(source).IntN(5000))
	}
	frames, totalSize := make([][]byte, len(sizes)), uint64(0)
	for index, size := range sizes {
		frames[index] = make([]byte, size)
		_, _ = source.Read(frames[index])
		totalSize += uint64(size)
		a.Post(func() { a.environment.Send("b", frames[index]) })
	}
	for _, frame := range frames {
		b.expectText("a", string(frame))
	}
	b.sendText("a", "reply")
	a.expectText("b", "reply")
	expected := Statistics{FramesSent: uint64(len(frames)), BytesSent: totalSize, FramesReceived: 1, BytesReceived: 5, Connections: 1, ConnectionsOpened: 1}
	if actual := a.GetStatistics(); actual != expected {
		t.Errorf("statistics are %+v, expected %+v", actual, expected)
	}
}

func TestPartsArriveAsOneFrame(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", ""), network.startProcess("b", loopbackAddress)
	tail := bytes.Repeat([]byte{7}, 3*maxRecordSize)
	a.runEvent(func() {
		a.environment.SendParts("b", []byte("oversized"), make([]byte, actor.MaxFrameSize))
		a.environment.SendParts("b", []byte("first"), tail)
		a.environment.SendParts("a", []byte("second"), tail)
	})
	b.expectText("a", "first"+string(tail))
	a.expectText("a", "second"+string(tail))
}

func TestSendToSelf(t *testing.T) {
	a := newTestNetwork(t).startProcess("a", "")
	a.sendText("a", "loop")
	a.expectText("a", "loop")
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	const processCount, frameCount = 16, 10
	network := newTestNetwork(t)
	var processes []*testProcess
	for index := range processCount {
		processes = append(processes, network.startProcess(strconv.Itoa(index), loopbackAddress))
	}
	for sequence := range frameCount {
		for _, sender := range processes {
			sender.Post(func() {
				for index := range processCount {
					sender.environment.Send(strconv.Itoa(index), []byte{byte(sequence)})
				}
			})
		}
		time.Sleep(time.Millisecond)
	}
	for _, receiver := range processes {
		nextSequences := map[string]byte{}
		for range processCount * frameCount {
			received := receiveValue(t, receiver.frames)
			if received.frame[0] != nextSequences[received.from] {
				t.Fatalf("frame %d from %s, expected %d", received.frame[0], received.from, nextSequences[received.from])
			}
			nextSequences[received.from]++
		}
		receiver.expectNoEvents()
		if openedCount := receiver.GetStatistics().ConnectionsOpened; openedCount != processCount-1 {
			t.Errorf("%d connections were opened, expected %d", openedCount, processCount-1)
		}
	}
}

func TestRestartedPeerIsRedialled(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	a.sendText("b", "first")
	b.expectText("a", "first")
	requireSuccess(t, b.Close())
	a.expectDisconnect("b")
	network.addresses.Store("b", "")
	a.sendText("b", "lost")
	a.expectDisconnect("b")
	b = network.startProcess("b", loopbackAddress)
	a.sendText("b", "second")
	b.expectText("a", "second")
}

// The first incarnation keeps its socket open, as after a power loss.
func TestNewIncarnationReplacesStaleConnection(t *testing.T) {
	network := newTestNetwork(t)
	server := network.startProcess("server", loopbackAddress)
	for incarnation := range 3 {
		tool := network.startProcess("tool", "")
		tool.sendText("server", "request")
		server.expectText("tool", "request")
		if incarnation > 0 {
			server.expectDisconnect("tool")
		}
		server.sendText("tool", "reply")
		tool.expectText("server", "reply")
	}
	if count := server.GetStatistics().Connections; count != 1 {
		t.Errorf("%d connections are open, expected 1", count)
	}
}

func TestUnknownReceiverYieldsDisconnect(t *testing.T) {
	a := newTestNetwork(t).startProcess("a", "")
	a.sendText("unknown", "lost")
	a.expectDisconnect("unknown")
}

func TestOversizedFrameIsNotSent(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", ""), network.startProcess("b", loopbackAddress)
	a.runEvent(func() { a.environment.Send("b", make([]byte, actor.MaxFrameSize+1)) })
	a.sendText("b", "next")
	b.expectText("a", "next")
	if count := a.GetStatistics().FramesDropped; count != 1 {
		t.Errorf("%d frames were dropped, expected 1", count)
	}
}

func TestStalledPeerBoundsTheQueueAndBlocksNoOtherPeer(t *testing.T) {
	const frameSize, frameCount = 1 << 20, 100
	network := newTestNetwork(t)
	a, stalled, other := network.startProcess("a", ""), network.startProcess("stalled", loopbackAddress), network.startProcess("other", loopbackAddress)
	a.sendText("stalled", "first")
	stalled.expectText("a", "first")
	a.sendText("other", "first")
	other.expectText("a", "first")
	frame := bytes.Repeat([]byte{7}, frameSize)
	a.runEvent(func() { // On a busy machine the stall can outlast unacknowledgedTimeout.
		raw, err := a.peers["stalled"].connection.socket.tcp.SyscallConn()
		requireSuccess(t, err)
		requireSuccess(t, raw.Control(func(descriptor uintptr) { requireSuccess(t, setUserTimeout(descriptor, testTimeout)) }))
	})
	stalled.runEvent(func() {
		for range frameCount {
			a.runEvent(func() { a.environment.Send("stalled", frame) })
		}
		a.sendText("other", "second")
		other.expectText("a", "second")
	})
	acceptedCount := frameCount - int(a.GetStatistics().FramesDropped)
	if acceptedCount < maxQueuedSize/frameSize-1 || acceptedCount == frameCount {
		t.Fatalf("%d of %d frames were accepted", acceptedCount, frameCount)
	}
	for range acceptedCount {
		stalled.expectText("a", string(frame))
	}
	a.sendText("stalled", "last")
	stalled.expectText("a", "last")
}

func TestIdleConnectionClosesWithoutHint(t *testing.T) {
	network := newTestNetwork(t)
	network.idleTimeout = 10 * time.Millisecond
	sender, receiver := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	for round := range 4 {
		text := fmt.Sprint("round ", round)
		sender.sendText(receiver.config.Name, text)
		receiver.expectText(sender.config.Name, text)
		waitUntil(t, "the connection is closed", func() bool {
			return sender.GetStatistics().Connections+receiver.GetStatistics().Connections == 0
		})
		sender, receiver = receiver, sender
	}
	sender.expectNoEvents()
	receiver.expectNoEvents()
}

func TestReleasedConnectionClosesWithoutHintAndReopens(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	for name, releasers := range map[string][]*testProcess{"dialler": {a}, "acceptor": {b}, "both": {a, b}} {
		a.sendText("b", name)
		b.expectText("a", name)
		for _, releaser := range releasers {
			releaser.runEvent(func() {
				releaser.environment.ReleaseConnection("a")
				releaser.environment.ReleaseConnection("b")
			})
		}
		waitUntil(t, "the connection is closed", func() bool { return a.GetStatistics().Connections+b.GetStatistics().Connections == 0 })
	}
	a.sendText("b", "before")
	b.expectText("a", "before")
	a.runEvent(func() {
		a.environment.ReleaseConnection("b")
		a.environment.Send("b", []byte("while closing"))
	})
	b.expectText("a", "while closing")
	a.expectNoEvents()
	b.expectNoEvents()
}

func TestResetConnectionDiscardsQueuedFramesAndReopens(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	a.sendText("b", "before")
	b.expectText("a", "before")
	a.runEvent(func() {
		a.environment.Send("b", []byte("discarded"))
		a.environment.ResetConnection("b")
	})
	b.expectDisconnect("a")
	a.sendText("b", "after")
	b.expectText("a", "after")
	a.expectNoEvents()
	b.expectNoEvents()
}

func TestBlockedPeers(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	a.SetBlockedPeers(nil, []string{"b"})
	a.sendText("b", "blocked outbound")
	b.sendText("a", "reverse")
	a.expectText("b", "reverse")
	a.SetBlockedPeers(nil, nil)
	b.SetBlockedPeers([]string{"a"}, nil)
	a.sendText("b", "blocked inbound")
	waitUntil(t, "the frame is dropped", func() bool { return b.GetStatistics().FramesDropped == 1 })
	b.SetBlockedPeers(nil, nil)
	a.sendText("b", "healed")
	b.expectText("a", "healed")
}

func TestFloodStarvesNeitherPeersNorTimers(t *testing.T) {
	network := newTestNetwork(t)
	server, flooder, other := network.startProcess("server", loopbackAddress), network.startProcess("flooder", ""), network.startProcess("other", "")
	server.runEvent(func() {
		server.onReceive = func(from string, frame []byte) {
			if from == "other" {
				server.environment.After(time.Millisecond, func() { server.environment.Send(from, frame) })
			}
		}
	})
	frame := make([]byte, 1000)
	var sendBurst func()
	sendBurst = func() {
		for range 100 {
			flooder.environment.Send("server", frame)
		}
		flooder.environment.After(0, sendBurst)
	}
	flooder.Post(sendBurst)
	waitUntil(t, "the flood arrives", func() bool { return server.GetStatistics().FramesReceived > 1000 })
	for range 5 {
		other.sendText("server", "request")
		other.expectText("server", "request")
	}
}
