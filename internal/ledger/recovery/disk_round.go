package recovery

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// A recovering replica's log has all committed entries if enough members with original disks report none that is ahead
// of it. They report twice from one incarnation, as in a poll. models/recovery.pml checks that.

const (
	// diskRoundTimeout is the time after which another round replaces one with too few answers.
	diskRoundTimeout = 2 * time.Second
	// firstDiskRound separates these rounds from those of the recovery's own poll.
	firstDiskRound = 1 << 62
)

// diskRound is the second report.
type diskRound struct {
	// number is added to firstDiskRound.
	number    uint64
	startedAt time.Duration
	// firstAnswers is the poll's answers at startedAt.
	firstAnswers []pollAnswer
	diskCount    int
	// done is nil once the round has ended.
	done func()
}

// getWitnessDiskCount returns the number of disks that include an intact holder of each committed entry, while any
// minority of the disks is old without looking so. For an odd memberCount that takes all of them.
func getWitnessDiskCount(memberCount int) int {
	majority, maxOldCount := memberCount/2+1, (memberCount-1)/2
	return memberCount - majority + maxOldCount + 1
}

func (a pollAnswer) isOriginal() bool {
	return !a.isCopy && !a.isEmpty && !raftlog.IsUnverifiedTerm(a.term)
}

// ConfirmOwnLog starts a round, unless one is in progress or the disk is no original. It calls done if the round shows
// that the log has every entry that is committed now, and that no member with a lower index has the same log.
func (r *Recovery) ConfirmOwnLog(done func()) (isStarted bool) {
	round := &r.diskRound
	if !r.HasOriginalDisk() || round.done != nil && r.env.Elapsed()-round.startedAt < diskRoundTimeout {
		return false
	}
	*round = diskRound{
		number: round.number + 1, startedAt: r.env.Elapsed(), firstAnswers: slices.Clone(r.answers), diskCount: 1, done: done,
	}
	for _, peer := range r.group.Peers {
		r.sendPollRound(peer, firstDiskRound+round.number, false)
	}
	return true
}

// receiveDiskAnswer ends the round once enough disks have answered, or one that answers in place of this replica.
func (r *Recovery) receiveDiskAnswer(peer *group.Member, answer pollAnswer) {
	round := &r.diskRound
	if round.done == nil || answer.round != firstDiskRound+round.number {
		return
	}
	first, last := &round.firstAnswers[peer.Index], r.log.GetLast()
	isPreferred := answer.last == last && answer.isOriginal() && !answer.isCurrent && peer.Index < r.group.Self.Index
	if last.IsBefore(answer.last) || isPreferred || raftlog.GetHistory(answer.term) > raftlog.GetHistory(last.Term) {
		round.done = nil
		return
	}
	if first.incarnation == answer.incarnation && answer.isOriginal() {
		first.incarnation = 0 // A repeated frame does not count again.
		round.diskCount++
	}
	if round.diskCount >= getWitnessDiskCount(len(r.group.Members)) {
		round.done()
		round.done = nil
	}
}
