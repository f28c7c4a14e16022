//go:build long

package api_test

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/testnet"
)

const http2Headers, http2Settings = 1, 4

func appendHTTP2Frame(buffer []byte, kind, flags byte, streamID uint32, payload []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(buffer, streamID), payload...)
}

// encodeInvalidRequests returns requests that net/http refuses itself, and grants no window for the responses.
func encodeInvalidRequests(count uint32) []byte {
	const endStreamAndHeaders = 5
	zeroWindow := []byte{0, 4, 0, 0, 0, 0}
	encoded := appendHTTP2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), http2Settings, 0, 0, zeroWindow)
	headers := []byte("\x82\x87\x84\x00\x0aconnection\x05close") // GET, https, / and a forbidden header.
	for index := range count {
		encoded = appendHTTP2Frame(encoded, http2Headers, endStreamAndHeaders, 2*index+1, headers)
	}
	return encoded
}

// countResponses reads until maxCount responses have started, or stream fails.
func countResponses(stream io.Reader, maxCount int64) (count int64, err error) {
	for header := make([]byte, 9); err == nil && count < maxCount; {
		if _, err = io.ReadFull(stream, header); err != nil {
			break
		}
		if header[3] == http2Headers {
			count++
		}
		_, err = io.CopyN(io.Discard, stream, int64(binary.BigEndian.Uint32(header)>>8))
	}
	return count, err
}

func TestStreamsThatBypassTheHandlerCountAgainstTheirClient(t *testing.T) {
	const replica, connectionCount, streamCount, share = "A-r1", 8, 1000, 4096
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 50}, {name: B, replicas: 4, finality_delay_ms: 50}]
links: [{between: [A, B], protocol: light_client}]
clients: [{name: shop}]`})
	secrets, err := network.Directory.LoadClient("shop")
	mustSucceed(t, err)
	config := secrets.Credentials.ClientConfig(replica)
	config.NextProtos = []string{"h2"}
	var streams []*tls.Conn
	var openCount atomic.Int64
	var group sync.WaitGroup
	for range connectionCount {
		stream, err := tls.Dial("tcp", network.LoadRegistry().GetProcess(replica).APIAddress, config)
		mustSucceed(t, err)
		mustSucceed(t, stream.SetDeadline(time.Now().Add(2*time.Minute)))
		streams = append(streams, stream)
		group.Go(func() {
			_, _ = stream.Write(encodeInvalidRequests(streamCount)) // The read shows a closed connection.
			if count, err := countResponses(stream, streamCount); err == nil {
				openCount.Add(count)
			} else if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("a connection is neither served nor closed after %d responses", count)
			}
		})
	}
	if group.Wait(); openCount.Load() > share {
		t.Errorf("the client holds %d unread responses, expected at most %d", openCount.Load(), share)
	}
	send := []string{"send", "--from", "A", "--to", "B", "--payload", "text", "--wait"}
	network.MustRun(send...)
	for _, stream := range streams {
		_ = stream.Close() // The replica has closed some.
	}
	stream, err := tls.Dial("tcp", network.LoadRegistry().GetProcess(replica).APIAddress, config)
	mustSucceed(t, err)
	defer stream.Close()
	_, err = stream.Write(encodeInvalidRequests(streamCount))
	mustSucceed(t, err)
	if count, err := countResponses(stream, streamCount); err != nil {
		t.Errorf("after it had closed its connections, the client got %d responses and %v", count, err)
	}
}
