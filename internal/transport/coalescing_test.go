package transport

import (
	"fmt"
	"runtime"
	"testing"
)

func TestReadyConnectionsShareAFlush(t *testing.T) {
	const senderCount, roundCount = 16, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	network := newTestNetwork(t)
	receiver := network.startProcess("receiver", loopbackAddress)
	var senders []*testProcess
	for index := range senderCount {
		senders = append(senders, network.startProcess(fmt.Sprint("sender-", index), ""))
	}
	network.coalescesWrites = true
	relayer := network.startProcess("relayer", loopbackAddress)
	// An event that finds no queued frame follows a flush.
	flushCount := 0
	relayer.runEvent(func() {
		relayer.onReceive = func(_ string, frame []byte) {
			if len(relayer.dirtyPeers) == 0 {
				flushCount++
			}
			relayer.environment.Send("receiver", frame)
		}
	})
	for range roundCount {
		for _, sender := range senders {
			sender.sendText("relayer", "batch")
		}
		for range senders {
			receiver.expectText("relayer", "batch")
		}
	}
	relayer.runEvent(func() {
		if frameCount := senderCount * roundCount; flushCount > frameCount/2 {
			t.Errorf("%d frames took %d flushes, expected at most half as many", frameCount, flushCount)
		}
	})
}
