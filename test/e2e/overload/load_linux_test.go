//go:build long

package overload_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// The limits of docs/reference/api.md, per client and replica.
const (
	maxRequestCount, maxStreamCount = 4096, 1024
	maxRequestsPerSecond            = 20_000
)

// readMode is what a client does with its responses.
type readMode string

const (
	readAll     readMode = "reads responses"
	readNothing readMode = "reads no response"
	cancelEarly readMode = "cancels requests"
)

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// load is one client's traffic to one replica during one round.
type load struct {
	*fixture
	clientName, replica string
	random              *rand.Rand
	transports          []*http.Transport
	// codec is "json" or "proto".
	codec                       string
	mode                        readMode
	acceptedCount, refusedCount atomic.Int64
}

func (f *fixture) newLoad(clientName string, ledger ir.LedgerID, seed uint64) *load {
	random, leader := rand.New(rand.NewPCG(seed, 0)), f.leaders[ledger]
	l := &load{
		fixture: f, clientName: clientName, random: random,
		replica: leader,
		codec:   drawElement(random, "json", "proto"),
		mode:    drawElement(random, readAll, readAll, readNothing, cancelEarly),
	}
	other := drawElement(random, f.registry.GetValidators(ledger).Members...)
	if random.IntN(4) == 0 && ledger != sourceID {
		l.replica = other
	}
	for range drawElement(random, 8, 8, 32, 256) {
		l.transports = append(l.transports, f.newTransport(clientName, l.replica))
	}
	return l
}

func (l *load) String() string {
	return fmt.Sprintf("%s to %s, %s, %d connections, %s: %d requests accepted, %d refused",
		l.clientName, l.replica, l.codec, len(l.transports), l.mode, l.acceptedCount.Load(), l.refusedCount.Load())
}

func (l *load) close() {
	for _, transport := range l.transports {
		transport.CloseIdleConnections()
	}
}

func (l *load) encodeMessage(message proto.Message) []byte {
	marshal := proto.Marshal
	if l.codec == "json" {
		marshal = protojson.Marshal
	}
	encoded, err := marshal(message)
	if err != nil {
		l.t.Error(err)
	}
	return encoded
}

// encodeEnvelope returns message as an element of a stream.
func (l *load) encodeEnvelope(message proto.Message) []byte {
	encoded := l.encodeMessage(message)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func (l *load) newRequest(method, path, contentType string, body io.Reader) *http.Request {
	request, err := http.NewRequest(method, l.getURL(l.replica)+path, body)
	if err != nil {
		panic(err) // The methods and paths are constants.
	}
	request.Header.Set("Content-Type", contentType)
	return request
}

func (l *load) newUnaryRequest(path string, body []byte) *http.Request {
	return l.newRequest(http.MethodPost, path, "application/"+l.codec, bytes.NewReader(body))
}

func (l *load) newStreamRequest(path string, body io.Reader) *http.Request {
	return l.newRequest(http.MethodPost, path, "application/connect+"+l.codec, body)
}

// repeatRequests keeps concurrency requests in flight until ctx ends, within the rate limit.
func (l *load) repeatRequests(ctx context.Context, concurrency int, newRequest func(*rand.Rand) *http.Request) {
	var group sync.WaitGroup
	interval := time.Duration(concurrency) * time.Second / maxRequestsPerSecond
	for index := range concurrency {
		random, transport := rand.New(rand.NewPCG(l.random.Uint64(), 0)), l.transports[index%len(l.transports)]
		group.Go(func() {
			for isRunning := true; isRunning; {
				nextAt := time.Now().Add(interval)
				l.sendRequest(ctx, random, transport, newRequest(random))
				isRunning = timeutil.Sleep(ctx, time.Until(nextAt)) && ctx.Err() == nil
			}
		})
	}
	group.Wait()
}

func (l *load) sendRequest(ctx context.Context, random *rand.Rand, transport *http.Transport, request *http.Request) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if l.mode == cancelEarly {
		defer time.AfterFunc(time.Duration(random.IntN(500))*time.Millisecond, cancel).Stop()
	}
	response, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return
	}
	defer response.Body.Close()
	// net/http ignores the context while it waits for more of a request's body.
	defer context.AfterFunc(ctx, func() { response.Body.Close() })()
	if response.StatusCode != http.StatusOK {
		l.refusedCount.Add(1)
		return
	}
	if l.acceptedCount.Add(1); l.mode == readNothing {
		<-ctx.Done()
	}
	_, _ = io.Copy(io.Discard, response.Body) // The end of the round interrupts it.
}

// blockedReader returns nothing until its context ends.
type blockedReader struct{ ctx context.Context }

func (r blockedReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}
