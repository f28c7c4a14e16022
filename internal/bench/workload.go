package bench

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// channelsPerPair is the number of channels of an ordered flow. Their shares follow Zipf's law.
const channelsPerPair = 16

// The reference payload mix.
var (
	payloadSizes   = []int{128, 256, 1 << 10, 16 << 10}
	payloadWeights = []float64{70, 25, 4.9, 0.1}
)

// arrival is one scheduled send.
type arrival struct {
	// offset is the time from the start of the load.
	offset      time.Duration
	route       *route
	channel     string
	ordered     bool
	payloadSize int
	timeout     time.Duration
	// These are as in Load and Message.
	client        string
	channelNumber uint16
	loadIndex     uint8
}

// workload yields arrivals in time order, and then io.EOF.
type workload interface {
	getNext() (arrival, error)
}

// Shard is part Index of Count, from 1 on. The zero value is the whole load.
type Shard struct {
	Index, Count int
	// SenderCount, unless 0, is the number of shards that share the load. The later ones only measure their machines.
	SenderCount int
}

// ParseShard parses "index/count".
func ParseShard(text string) (shard Shard, err error) {
	_, err = fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count)
	if err != nil || shard.Index < 1 || shard.Index > shard.Count || shard.String() != text {
		return Shard{}, fmt.Errorf("shard %q is not i/n with i from 1 to n", text)
	}
	return shard, nil
}

// String is the inverse of ParseShard.
func (s Shard) String() string { return fmt.Sprintf("%d/%d", max(s.Index, 1), max(s.Count, 1)) }

func (s Shard) hasLedger(ledger ir.LedgerID) bool {
	return s.Count == 0 || (int(ledger)-1)%cmp.Or(s.SenderCount, s.Count) == s.Index-1
}

// sampler draws indices in proportion to weights. It holds their running sums.
type sampler []float64

func newSampler(weights []float64) sampler {
	sums, sum := make(sampler, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		sums[index] = sum
	}
	return sums
}

func (s sampler) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(s, random.Float64()*s[len(s)-1])
	return index
}

// poissonWorkload is open-loop Poisson load over flows.
type poissonWorkload struct {
	options      *Options
	random       *rand.Rand
	flows        []flow
	channelNames []string
	// rate is the shard's share of options.Rate.
	rate, seconds                             float64
	flowSampler, channelSampler, sizesSampler sampler
}

// formatChannel names a channel after runID, so that a channel closed in an earlier run does not affect this one.
func formatChannel(runID uint64, index int) string { return fmt.Sprintf("%06x-%x", runID>>40, index) }

// newPoissonWorkload returns the load of the flows whose source is in options.Shard.
func newPoissonWorkload(options *Options, flows []flow, runID uint64) *poissonWorkload {
	w := &poissonWorkload{
		options:      options,
		random:       rand.New(rand.NewPCG(options.Seed, uint64(options.Shard.Index)+1)),
		sizesSampler: newSampler(payloadWeights),
	}
	var flowWeights, channelWeights []float64
	totalWeight, shardWeight := 0.0, 0.0
	for _, f := range flows {
		totalWeight += f.weight
		if options.Shard.hasLedger(f.route.source.ID) {
			w.flows = append(w.flows, f)
			flowWeights = append(flowWeights, f.weight)
			shardWeight += f.weight
		}
	}
	for index := range channelsPerPair {
		channelWeights = append(channelWeights, 1/float64(index+1))
		w.channelNames = append(w.channelNames, formatChannel(runID, index))
	}
	w.rate, w.flowSampler, w.channelSampler = options.Rate*shardWeight/totalWeight, newSampler(flowWeights), newSampler(channelWeights)
	return w
}

func (w *poissonWorkload) getNext() (arrival, error) {
	w.seconds += w.random.ExpFloat64() / w.rate
	if !(w.seconds < w.options.Duration.Seconds()) {
		return arrival{}, io.EOF
	}
	f := w.flows[w.flowSampler.drawIndex(w.random)]
	next := arrival{
		offset: time.Duration(w.seconds * float64(time.Second)), route: f.route, ordered: f.ordered,
		payloadSize: payloadSizes[w.sizesSampler.drawIndex(w.random)], timeout: w.options.Timeout,
	}
	if f.ordered {
		index := w.channelSampler.drawIndex(w.random)
		next.channel, next.channelNumber = w.channelNames[index], uint16(index+1)
	}
	if w.options.PayloadBytes != nil {
		next.payloadSize = *w.options.PayloadBytes
	}
	return next, nil
}
