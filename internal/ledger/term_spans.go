package ledger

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
	// termSpansKey is outside the machine's keys. Earlier releases store and transfer the pair without updating it.
	termSpansKey     = "\xffterms"
	termSpansVersion = 1
	maxTermSpanCount = 1024
)

// termSpan states that a state includes the blocks of one leader up to lastHeight, and so all earlier blocks of its log.
type termSpan struct {
	term uint64
	// firstTime is the time of the first recorded block of term. It tells apart the leaders of a reused term.
	firstTime  ir.Time
	lastHeight uint64
}

// termSpans has the newest spans in the order of their terms. It lacks the blocks that an earlier release applied, so
// it may differ between replicas.
type termSpans []termSpan

// addBlock may modify s, like append.
func (s termSpans) addBlock(term uint64, block statemachine.Block) termSpans {
	if len(s) == 0 || s[len(s)-1].term != term {
		s = append(s[max(len(s)+1-maxTermSpanCount, 0):], termSpan{term: term, firstTime: block.Time})
	}
	s[len(s)-1].lastHeight = block.Height
	return s
}

func (s termSpans) includesSpan(other termSpan) bool {
	return slices.ContainsFunc(s, func(span termSpan) bool {
		return span.term == other.term && span.firstTime == other.firstTime && span.lastHeight >= other.lastHeight
	})
}

func (s termSpans) encode() []byte {
	data := wire.AppendUint([]byte{termSpansVersion}, len(s))
	for _, span := range s {
		data = wire.AppendUint(wire.AppendUint(wire.AppendUint(data, span.term), span.firstTime), span.lastHeight)
	}
	return data
}

// decodeTermSpans returns nil if data is missing or has another format.
func decodeTermSpans(data []byte) termSpans {
	reader := wire.NewReader(data)
	reader.Version(termSpansVersion)
	spans := make(termSpans, reader.Bounded(maxTermSpanCount))
	for index := range spans {
		spans[index] = termSpan{term: reader.Uint(), firstTime: ir.ReadTime(reader), lastHeight: reader.Uint()}
	}
	if reader.Finish() != nil {
		return nil
	}
	return spans
}

// isIncludedInSnapshot reports whether snapshotSpans prove that the snapshot has every block that this replica knows
// to be committed.
func (r *Replica) isIncludedInSnapshot(snapshotSpans termSpans) bool {
	spans, cursor := slices.Clone(r.termSpans), r.applied.newBlockCursor()
	for cursor.index < max(r.hardState.Commit, r.proof.index) {
		entry := r.log.readEntry(cursor.index + 1)
		for _, block := range cursor.readBlocks(entry) {
			spans = spans.addBlock(entry.GetTerm(), block)
		}
	}
	if len(spans) == 0 {
		return cursor.height == 0
	}
	last := spans[len(spans)-1]
	return last.lastHeight == cursor.height && snapshotSpans.includesSpan(last)
}
