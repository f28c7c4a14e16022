// Package breakdown attributes the overhead of a sample of messages to stages and ledgers. It joins the block
// times in the event logs with the spans that the leaders recorded, so a message's stages add up to its overhead.
// Monitor needs no event log: it summarizes the latest blocks and batches of a running network.
package breakdown

import (
	"maps"
	"math"
	"time"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// maxJourneyCount bounds the sample. When it is full, the sampling rate is halved.
const maxJourneyCount = 1 << 17

type messageKey struct {
	source, destination ir.LedgerID
	sequence            uint64
}

func newMessageKey(id *ir.MessageID) messageKey {
	return messageKey{source: id.Source, destination: id.Destination, sequence: id.Sequence}
}

// getHash spreads a stream's sequences evenly over all values (Fibonacci hashing), from an offset per stream.
func (k messageKey) getHash() uint64 {
	return (k.sequence + uint64(k.source)*1_000_003 + uint64(k.destination)*1009) * 0x9e3779b97f4a7c15
}

type attempt struct {
	number uint64
	// blockTimes has the time of the attempt's event on each ledger of its path, or 0.
	blockTimes [ir.MaxHops + 1]ir.Time
}

// Execution has the Unix times at which the client was due to send a message, at which its floor ended, and
// at which the client saw it executed.
type Execution struct {
	ScheduledAt, FloorEnd, SeenAt time.Duration
	// Index is the caller's index of the message.
	Index int
}

type journey struct {
	Execution
	savedAt       ir.Time
	attempts      []attempt
	decidedNumber uint64
	decidedPath   ir.Path
}

func (j *journey) getAttempt(number uint64) *attempt {
	for index := range j.attempts {
		if j.attempts[index].number == number {
			return &j.attempts[index]
		}
	}
	j.attempts = append(j.attempts, attempt{number: number})
	return &j.attempts[len(j.attempts)-1]
}

// Journeys holds the block times of a uniform sample of messages. Whether a message is
// sampled depends only on its ID, so the logs may be recorded in any order. It is not safe for concurrent use.
type Journeys struct {
	includesStream func(*ir.Stream) bool
	// One message in 1 << samplingShift is sampled.
	samplingShift int
	byKey         map[messageKey]*journey
	// claims is sorted by checkpoint time, unless a claim was repeated.
	claims map[ir.LinkID][]claim
}

type claim struct{ checkpointTime, blockTime ir.Time }

// NewJourneys returns an empty sample of the messages of the included streams.
func NewJourneys(includesStream func(*ir.Stream) bool) *Journeys {
	return &Journeys{includesStream: includesStream, byKey: map[messageKey]*journey{}, claims: map[ir.LinkID][]claim{}}
}

func (s *Journeys) isSampled(key messageKey) bool {
	return key.getHash() <= math.MaxUint64>>s.samplingShift
}

// getJourney returns nil for a message outside the sample.
func (s *Journeys) getJourney(id *ir.MessageID) *journey {
	key := newMessageKey(id)
	if !s.isSampled(key) || !s.includesStream(&id.Stream) {
		return nil
	}
	j := s.byKey[key]
	if j == nil {
		j = &journey{}
		if s.byKey[key] = j; len(s.byKey) > maxJourneyCount {
			s.samplingShift++
			maps.DeleteFunc(s.byKey, func(key messageKey, _ *journey) bool { return !s.isSampled(key) })
		}
	}
	return j
}

// RecordBlock notes the events of a block of any ledger.
func (s *Journeys) RecordBlock(block *event.Block) {
	for index := range block.Events {
		switch e := &block.Events[index]; e.Kind {
		case event.Claimed:
			s.claims[e.Claim.Link] = append(s.claims[e.Claim.Link], claim{e.Claim.Time, block.Time})
		case event.Saved, event.Attempted, event.Forwarded, event.Decided:
			if j := s.getJourney(&e.ID); j != nil && e.HopCount <= ir.MaxHops {
				j.recordEvent(e, block.Time)
			}
		}
	}
}

func (j *journey) recordEvent(e *event.Event, blockTime ir.Time) {
	j.getAttempt(e.Attempt.Number).blockTimes[e.HopCount] = blockTime
	switch e.Kind {
	case event.Saved:
		j.savedAt = blockTime
	case event.Decided:
		j.decidedNumber, j.decidedPath = e.Attempt.Number, e.Attempt.Path
	}
}

// RecordExecution notes what the client saw of a message that it sent.
func (s *Journeys) RecordExecution(id *ir.MessageID, execution Execution) {
	if j := s.getJourney(id); j != nil {
		j.Execution = execution
	}
}
