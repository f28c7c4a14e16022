package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// minHeartbeatCheckInterval keeps a short window from getting a second heartbeat, whose block would delay the delivery's.
	minHeartbeatCheckInterval = 250 * time.Millisecond
	// speculationDelay is how long after a block is final its leader may still show a transaction that it refused.
	speculationDelay = 2 * time.Second
)

// operation is a step of a watcher that can fail.
type operation int

const (
	operationReadLog operation = iota
	operationReadHeaders
	operationReadStatuses
	operationSubmit
	operationCount
)

var operationNames = [operationCount]string{
	"read the claim log", "read the sender's checkpoints", "read the claims' statuses", "submit a transaction",
}

// watcherLink reads every claim on one link, and keeps the link's windows running with heartbeats.
type watcherLink struct {
	endpoint
	checker     *agent.Checker
	memberIndex int
	interval    time.Duration

	cursor                 logCursor
	isReading, needsRewind bool
	needsHeartbeatCheck    bool
	failures               [operationCount]agent.Failure

	unconfirmedClaims
}

func installWatcher(host *agent.Host) {
	checker := agent.NewChecker(host)
	isSubscribed := map[ir.LedgerID]bool{}
	isServed := map[ir.LinkID]bool{}
	var links []*watcherLink
	observe := func(publication linkquery.Publication) {
		if slices.ContainsFunc(publication.Batches, func(batch linkquery.Batch) bool { return isServed[batch.Link] }) {
			checker.Observe(publication.Checkpoint, publication.Certificate)
		}
	}
	host.WatchRegistry(func() {
		for _, link := range links {
			link.handleRevision()
		}
	})
	serveAssignments(host, optimistic.RoleWatcher, checker, func(assignment agent.Assignment) {
		profile := assignment.Profile
		// The claim log is read at least three times per window.
		interval := min(max(profile.Link.ChallengeWindow, optimistic.MinWindow)/3, optimistic.GetHeartbeatInterval(profile))
		link := &watcherLink{
			endpoint: newEndpoint(host, profile), checker: checker, memberIndex: assignment.MemberIndex,
			interval: interval.Std(),
		}
		links, isServed[link.id] = append(links, link), true
		if !isSubscribed[link.sender.ID] {
			isSubscribed[link.sender.ID] = true
			link.sender.Subscribe(linkquery.TopicWindowedDeferred, observe)
		}
		// The old leader may have shown claims and challenges that were never committed, or that a restore has lost.
		link.receiver.WatchLeader(link.requestRewind)
		host.Repeat(max(link.interval, minHeartbeatCheckInterval), func() {
			link.needsHeartbeatCheck = true
			link.handleTick()
		})
		if link.interval < minHeartbeatCheckInterval {
			host.Repeat(link.interval, link.handleTick)
		}
	})
	host.ListLinkFailures = func() (failures []probe.LinkFailure) {
		for _, link := range links {
			for _, failure := range link.failures {
				failures = failure.AppendReport(failures, link.id, host.Env.Elapsed())
			}
		}
		return failures
	}
}

func (l *watcherLink) requestRewind() { l.needsRewind = true }

// handleRevision checks every claim again. The revision may revoke the certificate that confirmed a claim, restore
// a ledger, or revoke the key of a challenge that the receiver has admitted and shows until its block is final.
func (l *watcherLink) handleRevision() {
	l.requestRewind()
	l.host.Env.After(l.getProfile().To.FinalityDelay.Std()+speculationDelay, l.requestRewind)
}

func (l *watcherLink) handleTick() {
	if !l.getProfile().Link.Removed {
		l.readLog()
		l.compareClaims()
		l.disputeClaims()
	}
}

// recordResult logs err unless it repeats the last one of failed, and keeps it for reports until failed succeeds.
func (l *watcherLink) recordResult(failed operation, err *ir.Error) {
	if err == nil {
		l.failures[failed] = agent.Failure{}
		return
	}
	err = ir.Errorf(err.Code, "cannot %s: %s", operationNames[failed], err.Detail)
	if l.failures[failed].RecordError(err, false, l.host.Env.Elapsed()) {
		l.host.Env.Logger().Warn("a watcher's request failed", "link", l.host.Registry().FormatLink(l.id), "error", err)
	}
}

// handleRefusal records why a transaction failed. A repeat of another watcher's transaction is no failure.
func (l *watcherLink) handleRefusal(err *ir.Error) {
	if err.Code == ir.CodeDuplicateBatch {
		err = nil
	}
	l.recordResult(operationSubmit, err)
}

func (l *watcherLink) queryLog(done func(optimistic.LogPage, *ir.Error)) {
	encodeQuery, decodePage := optimistic.EncodeLogQuery, optimistic.DecodeLogPage
	if l.getProfile().To.HasRulesV3() {
		encodeQuery, decodePage = optimistic.EncodeWatchQuery, optimistic.DecodeWatchPage
	}
	l.receiver.QueryProtocol(l.id, encodeQuery(l.cursor.index), func(encoded []byte, refusal *ir.Error) {
		if refusal != nil {
			done(optimistic.LogPage{}, refusal)
			return
		}
		page, err := decodePage(encoded)
		done(page, ir.AsError(err, ir.CodeMalformed))
	})
}

// readLog reads the log to its end, or until too many claims are unconfirmed.
func (l *watcherLink) readLog() {
	if l.isReading || l.isFull() {
		return
	}
	if l.needsRewind {
		l.cursor, l.needsRewind = logCursor{}, false
	}
	l.isReading = true
	l.queryLog(func(page optimistic.LogPage, err *ir.Error) {
		l.isReading = false
		if l.recordResult(operationReadLog, err); err != nil {
			return
		}
		claims, isAtEnd := l.cursor.advance(page)
		if len(claims) > 0 && !l.checker.Has(claims[len(claims)-1]) {
			l.checker.Flush()
		}
		l.addClaims(slices.DeleteFunc(claims, l.checker.Has))
		switch dueAt := page.HeartbeatDueAt; {
		case !isAtEnd || l.needsRewind:
			l.readLog()
			return
		case l.needsHeartbeatCheck && dueAt != 0 && l.receiver.GetBlockTime() >= dueAt:
			l.submitSigned(optimistic.RoleWatcher, l.memberIndex, optimistic.NewHeartbeat(), l.handleRefusal)
		}
		l.needsHeartbeatCheck = false
	})
}
