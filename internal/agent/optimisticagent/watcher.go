package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// A link's claim log is read three times per window, within these limits.
	minWatchInterval = 250 * time.Millisecond
	maxWatchInterval = 2 * time.Second
	// logRewindCount is the number of log entries that are read again after a leader change, because
	// the old leader may have shown entries that were never committed.
	logRewindCount = 64
	// maxSuspectCount bounds the false claims that are followed until they are proven false. Further
	// ones are only challenged.
	maxSuspectCount = 256
)

// watcherLink compares every claim on one link with the sender's checkpoints.
type watcherLink struct {
	endpoint
	checker     *agent.Checker
	memberIndex int
	logIndex    uint64
	// suspects are the claims that differ from the sender's checkpoints and are not void yet.
	suspects            []ir.Checkpoint
	isBusy, needsRewind bool
	// revokedCount is the number of the sender's revoked validator epochs when logIndex was last 0.
	revokedCount int
}

func installWatcher(host *agent.Host) {
	checker := agent.NewChecker(host)
	isSubscribed := map[ir.LedgerID]bool{}
	isServed := map[ir.LinkID]bool{}
	observe := func(publication linkquery.Publication) {
		if slices.ContainsFunc(publication.Batches, func(batch linkquery.Batch) bool { return isServed[batch.Link] }) {
			checker.Observe(publication.Checkpoint, publication.Certificate)
		}
	}
	serveAssignments(host, optimistic.RoleWatcher, checker, func(assignment agent.Assignment) {
		link := &watcherLink{endpoint: newEndpoint(host, assignment.Profile), checker: checker, memberIndex: assignment.MemberIndex}
		isServed[link.id] = true
		if !isSubscribed[link.sender.ID] {
			isSubscribed[link.sender.ID] = true
			link.sender.Subscribe(linkquery.TopicWindowedDeferred, observe)
		}
		link.receiver.WatchLeader(func() { link.needsRewind = true })
		host.Repeat(min(max(assignment.Profile.Link.ChallengeWindow.Std()/3, minWatchInterval), maxWatchInterval), link.readLog)
	})
}

func (l *watcherLink) readLog() {
	if l.isBusy || l.getProfile().Link.Removed {
		return
	}
	if l.needsRewind {
		l.logIndex = l.logIndex - min(l.logIndex, logRewindCount)
		l.needsRewind = false
	}
	if count := l.getProfile().Validators.CountRevokedEpochs(); count != l.revokedCount {
		// A claim that was read before may have passed because of a certificate that is revoked now.
		l.logIndex, l.revokedCount = 0, count
	}
	l.isBusy = true
	l.receiver.QueryProtocol(l.id, optimistic.EncodeLogQuery(l.logIndex), func(encoded []byte, refusal *ir.Error) {
		page, err := optimistic.DecodeLogPage(encoded)
		if refusal != nil || err != nil {
			l.isBusy = false
			return
		}
		if len(page.Claims) > 0 && !l.checker.Has(page.Claims[len(page.Claims)-1]) {
			l.checker.Flush()
		}
		l.checkClaims(append(slices.Clone(l.suspects), slices.DeleteFunc(page.Claims, l.checker.Has)...), nil, func(suspects []ir.Checkpoint, err *ir.Error) {
			l.isBusy = false
			if err != nil {
				return
			}
			l.suspects = suspects[:min(len(suspects), maxSuspectCount)]
			l.logIndex = page.Next
			if page.Next < page.End {
				l.readLog()
			}
		})
	})
}

// checkClaims disputes the false ones among claims, and calls done with suspects plus those.
func (l *watcherLink) checkClaims(claims, suspects []ir.Checkpoint, done func(suspects []ir.Checkpoint, err *ir.Error)) {
	if len(claims) == 0 {
		done(suspects, nil)
		return
	}
	chunk := claims[:min(len(claims), optimistic.MaxCheckpoints)]
	heights := make([]uint64, len(chunk))
	for index, claim := range chunk {
		heights[index] = claim.Height
	}
	// The sender is asked first: a genuine claim whose height it has pruned is delivered by then.
	l.sender.GetHeaders(heights, func(headers []linkquery.Header, err *ir.Error) {
		if err != nil {
			done(nil, err)
			return
		}
		l.queryStatuses(chunk, func(response optimistic.StatusResponse, err *ir.Error) {
			if err != nil {
				done(nil, err)
				return
			}
			l.checkClaims(claims[len(chunk):], append(suspects, l.disputeClaims(chunk, headers, response.Claims)...), done)
		})
	})
}

// disputeClaims challenges the claims that differ from headers, proves them false where their height
// exists, and returns those that need to be looked at again.
func (l *watcherLink) disputeClaims(claims []ir.Checkpoint, headers []linkquery.Header, statuses []optimistic.Status) (suspects []ir.Checkpoint) {
	var challenged, proofs []ir.Checkpoint
	for index, claim := range claims {
		header, state := headers[index], statuses[index].State
		isPresent := header.Presence == linkquery.Present
		if isPresent && header.Checkpoint == claim || state != optimistic.StateStanding && state != optimistic.StateChallenged {
			continue
		}
		if state == optimistic.StateStanding {
			challenged = append(challenged, claim)
		}
		// One proof removes the proposer and voids its other claims.
		if isPresent && len(proofs) == 0 && header.Checkpoint.Ledger == l.sender.ID {
			proofs = append(proofs, header.Checkpoint)
		}
		if state == optimistic.StateStanding || header.Presence != linkquery.Pruned {
			suspects = append(suspects, claim)
		}
	}
	if len(challenged) > 0 {
		l.host.Env.Logger().Warn("challenging false claims", "link", l.host.Registry().FormatLink(l.id), "count", len(challenged), "first_height", challenged[0].Height)
		l.submitSigned(optimistic.RoleWatcher, l.memberIndex, optimistic.NewChallenge(challenged))
	}
	for _, certified := range proofs {
		l.submitCertificate(certified)
	}
	return suspects
}
