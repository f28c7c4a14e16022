package logmatch

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// MayLoseBlocks reports whether a snapshot of sender, with snapshotSpans, may lack blocks that this replica knows to be
// committed. ownSpans are those of the applied state.
func (m *Matcher) MayLoseBlocks(sender group.LeaderIdentity, ownSpans, snapshotSpans raftlog.TermSpans) bool {
	isAccepted := m.prefixCheck.leader == sender && m.prefixCheck.isAccepted
	return m.comparison.isUnverified || !isAccepted && !m.isIncludedInSnapshot(ownSpans, snapshotSpans)
}

// AcceptLeader is for a log that a snapshot of leader has just replaced.
func (m *Matcher) AcceptLeader(leader group.LeaderIdentity) {
	m.prefixCheck = prefixCheck{leader: leader, isAccepted: true}
}

// isIncludedInSnapshot reports whether snapshotSpans prove that the snapshot has every block that this replica knows
// to be committed.
func (m *Matcher) isIncludedInSnapshot(ownSpans, snapshotSpans raftlog.TermSpans) bool {
	spans, cursor := slices.Clone(ownSpans), m.parts.Applied.NewBlockCursor()
	for cursor.Index < max(m.parts.Node.GetCommitIndex(), m.parts.Proof.GetIndex()) {
		entry := m.parts.Log.ReadEntry(cursor.Index + 1)
		for _, block := range cursor.ReadBlocks(entry) {
			spans = spans.AddBlock(entry.GetTerm(), block)
		}
	}
	if len(spans) == 0 {
		return cursor.Height == 0
	}
	last := spans[len(spans)-1]
	return last.LastHeight == cursor.Height && snapshotSpans.IncludesSpan(last)
}
