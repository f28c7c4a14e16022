package api

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxPageLength bounds the elements of a list response, and maxPageBytes a response of records.
	maxPageLength = 1000
	maxPageBytes  = 512 << 10
	// maxArrivalCount bounds the response of ListArrivals.
	maxArrivalCount = 64
)

// Limits apply to each client on each replica. A zero field has its default.
type Limits struct {
	// RequestsPerSecond counts requests and streamed transactions, and is also the burst. The default is 20,000.
	RequestsPerSecond int
	// Requests bounds the concurrent unary requests. The default is 4,096.
	Requests int
	// Streams bounds the concurrent streams. The default is 1,024.
	Streams int
}

// limiter has one quota per identity. Only the network's authority can make identities.
type limiter struct {
	limits Limits
	quotas sync.Map // keys.Identity to *quota

	// requestPool has what a client sends, responsePool the responses to its reads, and answerPool those
	// to its transactions. They are separate so that neither slow readers nor new requests take the
	// memory that a submitted transaction needs to finish.
	requestPool, responsePool, answerPool pool
	// decoderPool counts the history records that are being decoded, whose memory is not known in advance.
	decoderPool pool
	// longQueryPool counts the queries of several steps, each of which retains a state and its handler's memory.
	longQueryPool pool
	// certificationPool keeps clients far below the replica's limit, which blocks and agents share.
	certificationPool pool
	// handlerPool counts the calls of Config.Handlers, which neither reserve memory nor use the scheduler.
	handlerPool    pool
	connectionPool pool
	// socketReadPool counts the reads that are yielding the processor.
	socketReadPool pool
	// refusalPool counts the refusals at admission that are being written. Those requests hold nothing else.
	refusalPool pool
	// unadmittedPool counts the HTTP/2 streams of open connections that have not reached the handler.
	unadmittedPool pool
}

type quota struct {
	limits                    *Limits
	rate, unpacedRate         *rate.Limiter
	requestCount, streamCount atomic.Int64
	// reads and writes are separate, so a client's reads do not delay its messages.
	// A submit stream's heartbeats pass its writes. Its client would take a backlog for silence, and repeat all of them.
	reads, writes, heartbeats taskQueue

	requestBytes, responseBytes, answerBytes                     account
	decoders, certifications, handlers, connections, socketReads account
	refusals, longQueries, unadmittedStreams                     account
}

func newLimiter(limits Limits) *limiter {
	maxConnections := transport.ScaleConnectionLimit(2048)
	return &limiter{
		limits: Limits{
			RequestsPerSecond: cmp.Or(limits.RequestsPerSecond, 20_000),
			Requests:          cmp.Or(limits.Requests, 4096),
			Streams:           cmp.Or(limits.Streams, 1024),
		},
		requestPool:       pool{unit: "bytes of memory for requests", capacity: 192 << 20, share: 80 << 20},
		responsePool:      pool{unit: "bytes of memory for responses", capacity: 128 << 20, share: 32 << 20},
		answerPool:        pool{capacity: 96 << 20, share: 32 << 20},
		decoderPool:       pool{unit: "history record being decoded", capacity: 2, share: 1},
		longQueryPool:     pool{capacity: 4, share: 1},
		certificationPool: pool{unit: "certificates being collected", capacity: 256, share: 64},
		handlerPool:       pool{unit: "concurrent scrapes and profiles", capacity: 16, share: 4},
		connectionPool:    pool{unit: "connections", capacity: maxConnections, share: maxConnections / 2},
		socketReadPool:    pool{capacity: 1, share: 1},
		refusalPool:       pool{capacity: 8192, share: 4096},
		unadmittedPool:    pool{unit: "requests with invalid headers", capacity: 8192, share: 4096},
	}
}

// reserveMinimumShares gives a reserve to each pool in which a client cannot wait for its turn, or holds its part
// for as long as it reads. It must precede their use.
func (l *limiter) reserveMinimumShares(getClientCount func() int) {
	for _, reserved := range []*pool{
		&l.requestPool, &l.responsePool, &l.answerPool, &l.connectionPool, &l.refusalPool, &l.unadmittedPool,
	} {
		reserved.getClientCount = getClientCount
	}
}

func (l *limiter) getQuota(identity keys.Identity) *quota {
	found, ok := l.quotas.Load(identity)
	if !ok {
		found, _ = l.quotas.LoadOrStore(identity, &quota{
			limits:            &l.limits,
			rate:              rate.NewLimiter(rate.Limit(l.limits.RequestsPerSecond), l.limits.RequestsPerSecond),
			requestBytes:      account{pool: &l.requestPool},
			responseBytes:     account{pool: &l.responsePool},
			answerBytes:       account{pool: &l.answerPool},
			decoders:          account{pool: &l.decoderPool},
			longQueries:       account{pool: &l.longQueryPool},
			certifications:    account{pool: &l.certificationPool},
			handlers:          account{pool: &l.handlerPool},
			connections:       account{pool: &l.connectionPool},
			socketReads:       account{pool: &l.socketReadPool},
			refusals:          account{pool: &l.refusalPool},
			unadmittedStreams: account{pool: &l.unadmittedPool},
			unpacedRate:       rate.NewLimiter(unpacedBytesPerSecond, unpacedBurstBytes),
		})
	}
	return found.(*quota)
}

func (q *quota) checkRate() *ir.Error {
	if !q.rate.Allow() {
		return ir.Errorf(ir.CodeRateLimited, "the client exceeds %d requests per second on this replica; retry later, or batch",
			q.limits.RequestsPerSecond)
	}
	return nil
}

// acquire counts a request or a stream until release is called.
func (q *quota) acquire(isStream bool) (release func(), err *ir.Error) {
	if err := q.checkRate(); err != nil {
		return nil, err
	}
	count := &q.requestCount
	limit := q.limits.Requests
	kind := "requests"
	if isStream {
		count = &q.streamCount
		limit = q.limits.Streams
		kind = "streams"
	}
	if count.Add(1) > int64(limit) {
		count.Add(-1)
		return nil, ir.Errorf(ir.CodeOverloaded, "the client has %d concurrent %s on this replica, which is the limit; retry later", limit, kind)
	}
	return func() { count.Add(-1) }, nil
}

// getPageLength returns the number of elements for a request's limit field.
func getPageLength(limit uint32) int { return int(min(cmp.Or(limit, maxPageLength), maxPageLength)) }
