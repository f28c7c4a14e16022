package transport

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
)

func TestSlowFrameIsReportedBeforeItEnds(t *testing.T) {
	network := newTestNetwork(t)
	server := network.startProcess("server", loopbackAddress)
	network.addresses.Store("peer", "")
	var isReported atomic.Bool
	server.runEvent(func() { server.config.OnPartialFrame = func(from string) { isReported.Store(from == "peer") } })
	header := binary.BigEndian.AppendUint32(hello{}.encode(), actor.MaxFrameSize)
	stream := dialStream(t, server, network.issueCredentials("peer", keys.KindProcess), header)
	frame := make([]byte, actor.MaxFrameSize)
	remaining := frame
	waitUntil(t, "a part is reported", func() bool {
		writtenSize, err := stream.Write(remaining[:256])
		requireSuccess(t, err)
		remaining = remaining[writtenSize:]
		return isReported.Load()
	})
	server.expectNoEvents()
	_, err := stream.Write(remaining)
	requireSuccess(t, err)
	server.expectText("peer", string(frame))
}
