package main

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/ir"
)

type (
	filter   = func(*bench.Message) bool
	messages = iter.Seq[*bench.Message]
)

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) }

func isExecuted(m *bench.Message) bool { return m.Fate == bench.FateExecuted }
func isRefused(m *bench.Message) bool  { return m.Fate == bench.FateRefused }

// getOverhead returns milliseconds, which are infinite unless the message executed.
func getOverhead(m *bench.Message) float64 {
	if !isExecuted(m) {
		return math.Inf(1)
	}
	return toMilliseconds(m.EndedAt - m.FloorEnd)
}

func countMessages(selected messages) (count float64) {
	for range selected {
		count++
	}
	return count
}

// findP99 sorts values and returns their p99, or NaN if there are none.
func findP99(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return values[(len(values)*99+99)/100-1]
}

func computeP99(selected messages) float64 {
	var overheads []float64
	for m := range selected {
		overheads = append(overheads, getOverhead(m))
	}
	return findP99(overheads)
}

// computeP99ByInterval returns the p99 overhead of the messages that were scheduled in each interval, by its start.
func computeP99ByInterval(selected messages, length time.Duration) map[time.Duration]float64 {
	overheads := map[time.Duration][]float64{}
	for m := range selected {
		start := m.ScheduledAt.Truncate(length)
		overheads[start] = append(overheads[start], getOverhead(m))
	}
	p99s := map[time.Duration]float64{}
	for start, values := range overheads {
		p99s[start] = findP99(values)
	}
	return p99s
}

// formatSlowSeconds lists the ranges of seconds whose p99 exceeds limit.
func formatSlowSeconds(p99s map[time.Duration]float64, limit float64) string {
	var ranges []string
	for _, first := range slices.Sorted(maps.Keys(p99s)) {
		if p99s[first] > limit && p99s[first-time.Second] <= limit {
			end := first
			for p99s[end] > limit {
				end += time.Second
			}
			ranges = append(ranges, fmt.Sprintf("%d-%d", first/time.Second, end/time.Second))
		}
	}
	return strings.Join(ranges, ", ")
}

// computeBestRate returns the most messages per second that ended in any secondCount consecutive seconds.
func computeBestRate(ended messages, secondCount int) (best float64) {
	counts := map[int]float64{}
	for m := range ended {
		counts[int(m.EndedAt/time.Second)]++
	}
	for first := range counts {
		sum := 0.0
		for offset := range secondCount {
			sum += counts[first+offset]
		}
		best = max(best, sum/float64(secondCount))
	}
	return best
}

type channelKey struct {
	source, destination ir.LedgerID
	number              int
}

func getChannelKey(m *bench.Message) channelKey {
	return channelKey{source: m.Hops[0].From.ID, destination: m.Hops[len(m.Hops)-1].To.ID, number: m.ChannelNumber}
}

// findBacklog returns the filter of an outage's backlog. That is each message which was scheduled before
// newFrom and has an overhead above limit, and each message that is ordered behind the backlog: its predecessor
// belongs to the backlog, has an overhead above limit, and ended after this message's floor.
func findBacklog(all messages, newFrom, limit time.Duration) filter {
	isLate := func(m *bench.Message) bool { return m.EndedAt-m.FloorEnd > limit }
	channels := map[channelKey][]bench.Message{}
	for m := range all {
		if m.ChannelNumber != 0 && !isRefused(m) && (m.ScheduledAt >= newFrom || m.EndedAt > newFrom && isLate(m)) {
			channels[getChannelKey(m)] = append(channels[getChannelKey(m)], *m)
		}
	}
	lastScheduled := map[channelKey]time.Duration{}
	for key, channel := range channels {
		slices.SortFunc(channel, func(a, b bench.Message) int { return cmp.Compare(a.ScheduledAt, b.ScheduledAt) })
		var blockedUntil time.Duration
		for index := range channel {
			m := &channel[index]
			if m.ScheduledAt >= newFrom && m.FloorEnd >= blockedUntil {
				break
			}
			if lastScheduled[key] = m.ScheduledAt; !isLate(m) {
				break
			}
			blockedUntil = m.EndedAt
		}
	}
	return func(m *bench.Message) bool {
		if m.ScheduledAt < newFrom {
			return isLate(m)
		}
		return m.ChannelNumber != 0 && m.ScheduledAt <= lastScheduled[getChannelKey(m)]
	}
}
