// Package logmatch lets a follower accept a leader's entries only once their logs are known to be of one history.
package logmatch

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/ledger/uptime"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// The state of an abandoned history may have blocks that the new one lacks, even under the same terms and indices. So a
// replica follows the leader of a later history only after that leader has compared their logs. A log that differs is set aside.

// History is what the machine knows of the ledger's histories.
type History struct {
	// GetIncarnations returns the last restore that the machine has applied, and the last that it knows of.
	GetIncarnations func() (applied, known ir.Incarnation)
	// IsStopped reports whether the machine has evidence of lost blocks.
	IsStopped func() bool
}

// Parts is what a Matcher uses. It only reads Log, Applied and Proof.
type Parts struct {
	Log      *raftlog.Log
	Applied  *raftlog.Applied
	Proof    *proof.Proof
	Node     *consensus.Node
	Uptime   *uptime.Tracker
	Recovery *recovery.Recovery
	// RecordLeaderContact is called for each message of a leader that is held.
	RecordLeaderContact func()
}

// Matcher holds a leader's messages until the logs are compared, and answers the followers' queries on a leader.
type Matcher struct {
	env         *eventloop.Loop
	group       *group.Group
	parts       Parts
	history     History
	comparison  logComparison
	prefixCheck prefixCheck
}

// New returns a matcher that has accepted no leader.
func New(env *eventloop.Loop, members *group.Group, parts Parts, history History) *Matcher {
	return &Matcher{env: env, group: members, parts: parts, history: history}
}

// AdmitMessage reports whether Raft gets an append or a heartbeat of leader now. Otherwise the message is held, or it
// has shown that the data must be set aside.
func (m *Matcher) AdmitMessage(leader *group.Member, message *pb.Message) bool {
	return !m.holdForComparison(leader, message) && !m.holdForPrefixCheck(leader, message) && !m.abandonOnConflict(message)
}

// AwaitsComparison reports whether a message of a later history's leader is held.
func (m *Matcher) AwaitsComparison() bool { return m.comparison.heldMessage != nil }

// HasLedgerHistory is false while this replica may be of an abandoned history. Its digests then differ because its
// blocks do, and the comparison of the logs sets its data aside.
func (m *Matcher) HasLedgerHistory() bool { return m.isLogAccepted() && !m.comparison.isUnverified }

// logComparison is the state of a follower whose log is of an earlier history than its leader.
type logComparison struct {
	// heldMessage is the leader's newest message while the result is missing.
	heldMessage *pb.Message
	// position is the last entry that the query covers.
	position raftlog.Position
	// acceptedTerm is the term of the leader that this replica may follow.
	acceptedTerm uint64
	// isUnverified is set if that leader could not compare the logs, so that its snapshot may replace lost blocks.
	isUnverified bool
}

func (m *Matcher) isLaterHistory(term uint64) bool {
	if raftlog.GetHistory(term) <= raftlog.GetHistory(m.parts.Log.GetLast().Term) {
		return false
	}
	applied, _ := m.history.GetIncarnations()
	return raftlog.GetHistory(term) > raftlog.GetHistory(applied.GetOffset())
}

// checkStoppedComparison reports whether a stopped replica must compare its applied entries with the leader of term.
// That leader may have returned with the lost blocks, whose terms the stopped group has reused.
func (m *Matcher) checkStoppedComparison(term uint64) bool {
	return term != m.parts.Log.GetLast().Term && m.history.IsStopped()
}

// holdForComparison reports whether an append or a heartbeat must wait for the comparison of the logs, and asks for it.
func (m *Matcher) holdForComparison(leader *group.Member, message *pb.Message) bool {
	term, last := message.GetTerm(), m.parts.Log.GetLast()
	if last.Index == 0 || term < m.parts.Node.GetTerm() || term == m.comparison.acceptedTerm {
		return false
	}
	if !m.isLaterHistory(term) {
		if !m.checkStoppedComparison(term) {
			m.comparison.heldMessage = nil // The stop may have ended, and the next answer is that of the prefixCheck.
			return false
		}
		index := m.parts.Applied.GetStartedIndex()
		last = raftlog.Position{Term: m.parts.Log.GetTerm(index), Index: index}
	}
	m.comparison.position = last
	m.comparison.heldMessage = message
	m.sendLogQuery(leader, term, last)
	return true
}

// ReceiveLogAnswer handles a group.FrameLogAnswer.
func (m *Matcher) ReceiveLogAnswer(peer *group.Member, reader *wire.Reader) error {
	term, last, result := reader.Uint(), raftlog.ReadPosition(reader), byte(reader.Bounded(uint64(logDiffers)))
	if err := reader.Finish(); err != nil || term < m.parts.Node.GetTerm() {
		return err
	}
	held := m.comparison.heldMessage
	if held == nil || held.GetTerm() != term {
		m.finishPrefixCheck(peer, term, last, result)
		return nil
	}
	if last != m.comparison.position || last != m.parts.Log.GetLast() && m.isLaterHistory(term) {
		return nil
	}
	m.comparison = logComparison{acceptedTerm: term, isUnverified: result != logMatches}
	if result != logMatches {
		m.dropService(term)
	}
	if result == logDiffers {
		m.parts.Recovery.AbandonDisk(term)
	} else if !m.holdForPrefixCheck(peer, held) && !m.abandonOnConflict(held) {
		m.parts.Node.Step(held)
	}
	return nil
}

// abandonOnConflict sets the disk aside if the leader's message would overwrite a proven entry, and reports whether it
// did. The group was rolled back then, so the disk may have the only copy of final blocks.
func (m *Matcher) abandonOnConflict(message *pb.Message) bool {
	if message.GetTerm() < m.parts.Node.GetTerm() || !slices.ContainsFunc(message.GetEntries(), func(entry *pb.Entry) bool {
		index := entry.GetIndex()
		return m.parts.Node.GetCommitIndex() < index && index <= m.parts.Proof.GetIndex() && m.parts.Log.GetTerm(index) != entry.GetTerm()
	}) {
		return false
	}
	m.parts.Recovery.DrawIncarnation() // The leader must forget what this replica has acknowledged.
	m.dropService(message.GetTerm())
	m.parts.Recovery.AbandonDisk(message.GetTerm())
	return true
}

// dropService precedes the loss of this replica's log to the leader of term.
func (m *Matcher) dropService(term uint64) {
	m.parts.Uptime.ForgetMember(m.group.Self)
	m.parts.Recovery.Restart(term)
}
