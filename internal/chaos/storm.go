package chaos

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// MaxStormRate is the highest StormOptions.Rate.
const MaxStormRate = 60_000

const (
	stormTickInterval = 5 * time.Millisecond
	// maxStormLag bounds the submissions that are made up for after a stall.
	maxStormLag = 250 * time.Millisecond
	// replyDelay is how long a storm waits for the last refusals.
	replyDelay = 300 * time.Millisecond
	// The percentages of submissions that are not plain repeats on the batch's own link.
	otherLinkPercent, forgeryPercent = 15, 5
)

// StormOptions describe a retry storm.
type StormOptions struct {
	// Ledgers are the targets. Empty means the hubs.
	Ledgers []string
	// Rate is in packets per second, for all targets together.
	Rate     int
	Duration time.Duration
	Seed     uint64
}

// StormResult counts what a storm submitted.
type StormResult struct {
	Ledgers []string `json:"ledgers"`
	// Packets excludes those that were refused unread, as overloaded or unavailable.
	Packets int `json:"packets"`
	// Rate is the achieved rate in packets per second.
	Rate int `json:"rate"`
	// The counts of batches: repeated on their own link, repeated on another link, and forged.
	SameLink  int `json:"same_link"`
	OtherLink int `json:"other_link"`
	Forged    int `json:"forged"`
	// Refusals counts the leaders' replies by code. A leader that is overloaded may not reply.
	Refusals map[ir.Code]int `json:"refusals"`
}

// listHubs returns the ledgers that have more than twice the mean number of links, or else the most.
func (i *Injector) listHubs() (names []string) {
	ledgers, maxDegree := i.registry.Records().Ledgers, 0
	for _, ledger := range ledgers {
		maxDegree = max(maxDegree, len(i.registry.GetOutbound(ledger.ID)))
	}
	for _, ledger := range ledgers {
		if degree := len(i.registry.GetOutbound(ledger.ID)); degree == maxDegree || degree*len(ledgers) > 4*len(i.registry.Records().Links) {
			names = append(names, ledger.Name)
		}
	}
	return names
}

// Storm submits batches that the targets have consumed again, on their own link and as the next batch
// of other links, with spliced and altered batches mixed in. It ends early without an error if ctx ends.
func (i *Injector) Storm(ctx context.Context, options StormOptions) (*StormResult, error) {
	if options.Rate < 1 || options.Rate > MaxStormRate {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the storm's rate is %d, expected 1 to %d packets per second",
			options.Rate, MaxStormRate)
	}
	if len(options.Ledgers) == 0 {
		options.Ledgers = i.listHubs()
	}
	ids, err := i.registry.ResolveLedgers(options.Ledgers)
	if err != nil {
		return nil, err
	}
	t, err := i.getTool()
	if err != nil {
		return nil, err
	}
	collecting, stopCollecting := context.WithCancel(ctx)
	var collectors sync.WaitGroup
	defer collectors.Wait()
	defer stopCollecting()
	s := &storm{
		tool:   t,
		random: rand.New(rand.NewPCG(options.Seed, 0)),
		result: StormResult{Ledgers: options.Ledgers, Refusals: map[ir.Code]int{}},
	}
	for _, id := range ids {
		s.pools = append(s.pools, i.startPool(collecting, id, &collectors))
	}
	if err := waitUntil(ctx, "a target has consumed a batch", func() (bool, error) {
		return slices.ContainsFunc(s.pools, (*pool).hasBatches), nil
	}); err != nil {
		return nil, err
	}
	doNothing := func(context.Context) error { return nil }
	fault, err := i.startFault(ctx, bench.Fault{
		Name:    "storm " + strings.Join(options.Ledgers, ","),
		Ledgers: options.Ledgers,
	}, doNothing, doNothing)
	if err != nil {
		return nil, err
	}
	return s.run(ctx, options), fault.RecordEnd()
}

// storm is used only on the tool's thread.
type storm struct {
	tool   *tool
	pools  []*pool
	random *rand.Rand
	result StormResult
}

// runEvent runs callback on the tool's thread and waits for it.
func (s *storm) runEvent(callback func()) {
	done := make(chan struct{})
	s.tool.runtime.Post(func() {
		callback()
		close(done)
	})
	select {
	case <-done:
	case <-s.tool.runtime.Done():
	}
}

func (s *storm) run(ctx context.Context, options StormOptions) *StormResult {
	start, budget := time.Now(), 0.0
	for last := start; time.Since(start) < options.Duration && timeutil.Sleep(ctx, stormTickInterval); {
		now := time.Now()
		budget += float64(options.Rate) * min(now.Sub(last), maxStormLag).Seconds()
		last = now
		s.runEvent(func() {
			for budget > 0 {
				budget -= float64(s.submitBatch(s.pools[s.random.IntN(len(s.pools))]))
			}
		})
	}
	elapsed := time.Since(start)
	timeutil.Sleep(ctx, replyDelay)
	var result StormResult
	s.runEvent(func() {
		result = s.result
		result.Refusals = maps.Clone(result.Refusals)
	})
	result.Rate = int(float64(result.Packets) / elapsed.Seconds())
	return &result
}

// submitBatch submits one of source's batches and returns its number of packets. An empty source
// submits nothing; some other one is not empty.
func (s *storm) submitBatch(source *pool) int {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if len(source.batches) == 0 {
		return 0
	}
	batch := source.batches[s.random.IntN(len(source.batches))]
	encoded, packetCount := batch.encoded, batch.packetCount
	otherIndex := s.random.IntN(len(source.profiles))
	switch percent := s.random.IntN(100); {
	case percent < forgeryPercent && batch.forged != nil:
		forged := *batch.forged
		forged.Sequence = source.next[batch.linkIndex]
		encoded, packetCount = forged.Encode(), 1
		s.result.Forged++
	case percent < forgeryPercent+otherLinkPercent && otherIndex != batch.linkIndex:
		moved, other := *batch.genuine, source.profiles[otherIndex]
		moved.Link = other.ID
		moved.Sequence = source.next[otherIndex]
		moved.Checkpoint.Ledger = other.From.ID
		encoded = moved.Encode()
		s.result.OtherLink++
	default:
		s.result.SameLink++
	}
	s.tool.ledgers[source.ledger].Submit(encoded, func(err *ir.Error) {
		s.result.Refusals[err.Code]++
		if err.Code == ir.CodeOverloaded || err.Code == ir.CodeUnavailable {
			s.result.Packets -= packetCount
		}
	})
	s.result.Packets += packetCount
	return packetCount
}
