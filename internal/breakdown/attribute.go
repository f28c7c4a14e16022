package breakdown

import (
	"sort"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// part is the time of one message in one stage.
type part struct {
	stage stage.Stage
	// receiver is set for a stage of a link, whose sender is ledger.
	ledger, receiver *registry.Ledger
	duration         time.Duration
}

// attribution follows one message through time. Each stage starts where the previous one has ended, and the
// delays of the floor are skipped, so the parts add up to the overhead. An offset between two clocks makes one
// part longer and another one shorter, possibly negative.
type attribution struct {
	registry *registry.Registry
	spans    map[ir.LedgerID]*LedgerSpans
	claims   map[ir.LinkID][]claim

	parts []part
	// now is the Unix time up to which the message is accounted for, and floor the sum of the skipped delays.
	now, floor time.Duration
}

func (a *attribution) endStage(ended stage.Stage, ledger, receiver *registry.Ledger, end time.Duration) {
	a.parts = append(a.parts, part{stage: ended, ledger: ledger, receiver: receiver, duration: end - a.now})
	a.now = end
}

func (a *attribution) skipDelay(delay ir.Duration) {
	a.now += delay.Std()
	a.floor += delay.Std()
}

func (a *attribution) getSpans(ledger *registry.Ledger) *LedgerSpans {
	if spans := a.spans[ledger.ID]; spans != nil {
		return spans
	}
	return &LedgerSpans{}
}

// attributeJourney returns the parts of j's overhead. They are valid until the next call.
func (a *attribution) attributeJourney(source *registry.Ledger, j *journey) []part {
	a.parts, a.now, a.floor = a.parts[:0], j.ScheduledAt, 0
	blockTimes, links := j.getAttempt(j.decidedNumber).blockTimes, j.decidedPath.Links()
	isComplete := j.savedAt != 0 && blockTimes[0] != 0
	for hop, link := range links {
		isComplete = isComplete && blockTimes[hop+1] != 0 && a.registry.GetProfile(link) != nil
	}
	if !isComplete {
		return append(a.parts, part{stage: stage.Unknown, ledger: source, duration: j.SeenAt - j.FloorEnd})
	}
	if submission := a.getSpans(source).findSubmission(j.savedAt, j.ScheduledAt); submission != nil {
		a.endStage(stage.Submit, source, nil, submission.getAdmissionTime())
		a.endStage(stage.BlockWait, source, nil, toUnixTime(j.savedAt))
	} else {
		a.endStage(stage.Unknown, source, nil, toUnixTime(j.savedAt))
	}
	a.endStage(stage.Retry, source, nil, toUnixTime(blockTimes[0]))
	destination := source
	for hop, link := range links {
		a.attributeHop(link, blockTimes[hop], blockTimes[hop+1])
		destination = a.registry.GetProfile(link).To
	}
	last := stage.Reading
	if !a.attributeBlock(destination, blockTimes[len(links)], stage.Apply) {
		last = stage.Unknown
	}
	a.endStage(last, destination, nil, j.SeenAt)
	return append(a.parts, part{stage: stage.Detour, ledger: source, duration: a.floor - (j.FloorEnd - j.ScheduledAt)})
}

// attributeBlock advances from a block's time through its finality to the end of the stage last. Without the
// block's spans it stops at finality and returns false.
func (a *attribution) attributeBlock(ledger *registry.Ledger, blockTime ir.Time, last stage.Stage) bool {
	a.skipDelay(ledger.FinalityDelay)
	block, isKnown := a.getSpans(ledger).blocks[blockTime]
	for ended := stage.Commit; isKnown && ended <= last; ended++ {
		a.endStage(ended, ledger, nil, a.now+block[ended-stage.Commit].toDuration())
	}
	return isKnown
}

// attributeHop advances from the sender's block at sentAt to the receiver's block at receivedAt.
func (a *attribution) attributeHop(link ir.LinkID, sentAt, receivedAt ir.Time) {
	profile := a.registry.GetProfile(link)
	delivery := a.getSpans(profile.To).findDelivery(link, stage.NewOrigin(profile, sentAt).EarliestAt, receivedAt)
	if delivery == nil {
		a.skipDelay(profile.From.FinalityDelay + profile.Link.ChallengeWindow)
		a.endStage(stage.Unknown, profile.From, profile.To, toUnixTime(receivedAt))
		return
	}
	a.attributeDelivery(profile, sentAt, delivery)
	a.endStage(stage.Ordering, profile.To, nil, toUnixTime(receivedAt))
}

// attributeDelivery advances from the sender's block at sentAt to the receiver's block that has delivery.
func (a *attribution) attributeDelivery(profile *registry.Profile, sentAt ir.Time, delivery *admission) {
	sender, receiver, relay := profile.From, profile.To, stage.Relay
	if !a.attributeBlock(sender, sentAt, stage.Signing) {
		relay = stage.Unknown
	} else if claimedAt := findClaimTime(a.claims[profile.ID], sentAt); claimedAt != 0 {
		a.endStage(stage.Claim, sender, receiver, toUnixTime(claimedAt))
	}
	a.skipDelay(profile.Link.ChallengeWindow)
	a.endStage(relay, sender, receiver, delivery.getAdmissionTime())
	a.endStage(stage.BlockWait, receiver, nil, toUnixTime(delivery.blockTime))
}

// findClaimTime returns the time of the block that claimed the checkpoint, or 0.
func findClaimTime(claims []claim, checkpointTime ir.Time) ir.Time {
	index := sort.Search(len(claims), func(index int) bool { return claims[index].checkpointTime >= checkpointTime })
	if index == len(claims) || claims[index].checkpointTime != checkpointTime {
		return 0
	}
	return claims[index].blockTime
}
