package api

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const (
	// maxSubmitSize leaves space for a transaction in base64.
	maxSubmitSize = ir.MaxTransactionSize/3*4 + 1024
	maxReadSize   = 128 << 10
	// maxPageLength bounds the elements of a list response, and maxPageBytes a response of records.
	maxPageLength = 1000
	maxPageBytes  = 2 << 20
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

func getMaxRequestSize(procedure string) int {
	if procedure == hopgatev1connect.LedgerServiceSubmitProcedure || procedure == hopgatev1connect.LedgerServiceSubmitStreamProcedure {
		return maxSubmitSize
	}
	return maxReadSize
}

func isStream(procedure string) bool {
	switch procedure {
	case hopgatev1connect.LedgerServiceSubmitStreamProcedure, hopgatev1connect.LedgerServiceFollowLogProcedure,
		hopgatev1connect.LedgerServiceFollowInboxProcedure, hopgatev1connect.LedgerServiceFollowQueryProcedure:
		return true
	}
	return false
}

// limiter has one quota per identity. Only the network's authority can make identities.
type limiter struct {
	limits Limits
	quotas sync.Map // keys.Identity to *quota
}

type quota struct {
	limits                    *Limits
	rate                      *rate.Limiter
	requestCount, streamCount atomic.Int64
}

func newLimiter(limits Limits) *limiter {
	return &limiter{limits: Limits{
		RequestsPerSecond: cmp.Or(limits.RequestsPerSecond, 20_000),
		Requests:          cmp.Or(limits.Requests, 4096),
		Streams:           cmp.Or(limits.Streams, 1024),
	}}
}

func (l *limiter) getQuota(identity keys.Identity) *quota {
	found, ok := l.quotas.Load(identity)
	if !ok {
		found, _ = l.quotas.LoadOrStore(identity, &quota{
			limits: &l.limits,
			rate:   rate.NewLimiter(rate.Limit(l.limits.RequestsPerSecond), l.limits.RequestsPerSecond),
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

// acquire counts a request for procedure until release is called.
func (q *quota) acquire(procedure string) (release func(), err *ir.Error) {
	if err := q.checkRate(); err != nil {
		return nil, err
	}
	count := &q.requestCount
	limit := q.limits.Requests
	kind := "requests"
	if isStream(procedure) {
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
