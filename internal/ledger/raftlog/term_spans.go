package raftlog

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A leader cannot compare the entries that it has compacted, so a disk with the lost blocks of a rollback looks like
// that of a lagging follower. The state therefore records which leaders' blocks it includes, and a follower looks up
// its own last block in a snapshot before that replaces its data.

const (
	// TermSpansKey is outside the machine's keys. Earlier releases store and transfer the pair without updating it.
	TermSpansKey     = "\xffterms"
	termSpansVersion = 1
	maxTermSpanCount = 1024
)

// termSpan states that a state includes the blocks of one leader up to LastHeight, and so all earlier blocks of its log.
type termSpan struct {
	term uint64
	// firstTime is the time of the first recorded block of term. It tells apart the leaders of a reused term.
	firstTime  ir.Time
	LastHeight uint64
}

// TermSpans has the newest spans in the order of their terms. It lacks the blocks that an earlier release applied, so
// it may differ between replicas.
type TermSpans []termSpan

// AddBlock may modify s, like append.
func (s TermSpans) AddBlock(term uint64, block statemachine.Block) TermSpans {
	if len(s) == 0 || s[len(s)-1].term != term {
		s = append(s[max(len(s)+1-maxTermSpanCount, 0):], termSpan{term: term, firstTime: block.Time})
	}
	s[len(s)-1].LastHeight = block.Height
	return s
}

// IncludesSpan reports whether s has every block of other.
func (s TermSpans) IncludesSpan(other termSpan) bool {
	return slices.ContainsFunc(s, func(span termSpan) bool {
		return span.term == other.term && span.firstTime == other.firstTime && span.LastHeight >= other.LastHeight
	})
}

// Encode returns the value of TermSpansKey.
func (s TermSpans) Encode() []byte {
	data := wire.AppendUint([]byte{termSpansVersion}, len(s))
	for _, span := range s {
		data = wire.AppendUint(wire.AppendUint(wire.AppendUint(data, span.term), span.firstTime), span.LastHeight)
	}
	return data
}

// DecodeTermSpans returns nil if data is missing or has another format.
func DecodeTermSpans(data []byte) TermSpans {
	reader := wire.NewReader(data)
	reader.Version(termSpansVersion)
	spans := make(TermSpans, reader.Bounded(maxTermSpanCount))
	for index := range spans {
		spans[index] = termSpan{term: reader.Uint(), firstTime: ir.ReadTime(reader), LastHeight: reader.Uint()}
	}
	if reader.Finish() != nil {
		return nil
	}
	return spans
}

// FindLastHeightBefore returns the height of the last block that a leader of a term below endTerm may have served, or 0.
func (s TermSpans) FindLastHeightBefore(endTerm uint64) uint64 {
	for _, span := range slices.Backward(s) {
		if span.term < endTerm && !IsUnverifiedTerm(span.term) {
			return span.LastHeight
		}
	}
	return 0
}

// FindLastVerifiedTerm returns the term of the last block that a leader may have served, or 0.
func (s TermSpans) FindLastVerifiedTerm() uint64 {
	for _, span := range slices.Backward(s) {
		if !IsUnverifiedTerm(span.term) {
			return span.term
		}
	}
	return 0
}

// IsFull reports whether s may have dropped its oldest spans.
func (s TermSpans) IsFull() bool { return len(s) == maxTermSpanCount }
