package logmatch

import (
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Results of the comparison of a follower's log with the leader's.
const (
	logMatches byte = iota
	// logIsCompacted means that the follower's log ends before the leader's base, so that it needs a snapshot.
	logIsCompacted
	// logIsUnverifiable means that the terms match, and that the leader has compacted the block to compare. Its stored
	// state has later blocks, so the follower can use a snapshot.
	logIsUnverifiable
	logDiffers
)

// logQuery describes a follower's log up to last.
type logQuery struct {
	last raftlog.Position
	// hash covers the entries from firstIndex on, of which only the first can be a block.
	firstIndex uint64
	hash       ir.Hash
	// blockTime is the time of the last block, even if that is compacted.
	blockTime ir.Time
}

// sendLogQuery asks the leader of term, whose message is held, whether it has this replica's log up to last.
func (m *Matcher) sendLogQuery(leader *group.Member, term uint64, last raftlog.Position) {
	m.parts.RecordLeaderContact()
	// Blocks have times, so two histories that have the same last block have the same log before it.
	firstIndex, _ := m.parts.Log.FindLastBlock(last.Index)
	hash := m.parts.Log.HashEntries(firstIndex, last.Index)
	blockTime, _ := m.parts.Log.FindLastBlockTime(last.Index) // last is not before the stored state.
	frame := last.Append(wire.AppendUint(m.group.StartFrame(leader, group.FrameLogQuery, 0), term))
	m.env.Send(leader.Name, wire.AppendUint(append(wire.AppendUint(frame, firstIndex), hash[:]...), blockTime))
}

// compareLog returns the result of query.
func compareLog(l *raftlog.Log, query logQuery) byte {
	switch last := query.last; {
	case last.Index < l.GetBaseIndex() && last.Term <= l.GetTerm(l.GetBaseIndex()):
		return logIsCompacted
	case !l.Contains(last):
		return logDiffers
	case query.firstIndex <= l.GetBaseIndex():
		if _, hasBlock := l.FindLastBlock(last.Index); hasBlock {
			return logDiffers
		}
	case l.HashEntries(query.firstIndex, last.Index) != query.hash:
		return logDiffers
	}
	switch blockTime, isFound := l.FindLastBlockTime(query.last.Index); {
	case !isFound:
		return logIsUnverifiable
	case blockTime != query.blockTime:
		return logDiffers
	}
	return logMatches
}

// ReceiveLogQuery answers a group.FrameLogQuery.
func (m *Matcher) ReceiveLogQuery(peer *group.Member, reader *wire.Reader) error {
	term, last := reader.Uint(), raftlog.ReadPosition(reader)
	query := logQuery{last: last, firstIndex: reader.Bounded(last.Index + 1), hash: reader.Hash(), blockTime: ir.ReadTime(reader)}
	if err := reader.Finish(); err != nil || !m.parts.Node.IsLeader() || term != m.parts.Node.GetTerm() {
		return err
	}
	result := compareLog(m.parts.Log, query)
	if result == logDiffers && m.parts.Node.GetDurableIndex() < m.parts.Node.GetTermStartIndex() {
		return nil // A follower that drops its log needs an entry of term to survive this leader. It asks again.
	}
	if result == logDiffers || result != logMatches && raftlog.GetHistory(last.Term) < raftlog.GetHistory(term) {
		m.parts.Uptime.ForgetMember(peer) // It has kept running, but this leader may lack its entries.
	}
	frame := last.Append(wire.AppendUint(m.group.StartFrame(peer, group.FrameLogAnswer, 0), term))
	m.env.Send(peer.Name, append(frame, result))
	return nil
}
