package audit

import (
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

type attemptKey struct {
	id     ir.MessageID
	number uint64
}

// journey is the progress of one attempt. Position 0 is the source, and position i the receiver of
// hop i - 1.
type journey struct {
	// hops holds, for each hop, the record of whichever end logged it first.
	hops      [ir.MaxHops]hopEnd
	startedAt ir.Time
	pathIndex uint32
	kind      ir.AttemptKind
	// positions has bit i set once the event of position i was recorded.
	positions uint8
}

type hopEnd struct {
	chain event.Fingerprint
	time  ir.Time
}

func (j *journey) hasPosition(position int) bool { return j.positions>>position&1 == 1 }

type pathKey struct {
	source, destination ir.LedgerID
	path                ir.Path
}

// pathRecord is a connected run of links.
type pathRecord struct {
	ledgers    []ir.LedgerID
	windows    [ir.MaxHops]ir.Duration
	settlement bool
}

// resolvePath returns the index in a.paths of a path that runs from key.source to key.destination
// without a repeated ledger.
func (a *Auditor) resolvePath(key pathKey) (uint32, bool) {
	if index, ok := a.pathIndices[key]; ok {
		return index, true
	}
	record := pathRecord{ledgers: []ir.LedgerID{key.source}}
	for hop, link := range key.path.Links() {
		if a.registry.GetProfile(link) == nil {
			a.reloadRegistry()
		}
		profile := a.registry.GetProfile(link)
		if profile == nil || profile.From.ID != record.ledgers[hop] || slices.Contains(record.ledgers, profile.To.ID) {
			return 0, false
		}
		record.ledgers = append(record.ledgers, profile.To.ID)
		record.windows[hop], record.settlement = profile.Link.ChallengeWindow, record.settlement || link.IsSettlement()
	}
	if len(record.ledgers) < 2 || record.ledgers[len(record.ledgers)-1] != key.destination {
		return 0, false
	}
	a.pathIndices[key] = uint32(len(a.paths))
	a.paths = append(a.paths, record)
	return uint32(len(a.paths) - 1), true
}

func (a *Auditor) isComplete(j *journey) bool {
	return j.positions != 0 && bits.OnesCount8(j.positions) == len(a.paths[j.pathIndex].ledgers)
}

// getJourney returns the journey of an attempt, or nil if it was complete and has been released.
func (a *Auditor) getJourney(m message, number uint64) *journey {
	if number == 1 && !m.has(flagReleased) {
		return &a.getDetail(m).first
	}
	key := attemptKey{id: m.id, number: number}
	j := a.journeys[key]
	if j == nil && number != 1 {
		j = &journey{}
		a.journeys[key] = j
	}
	return j
}

// recordStep checks one ledger's event of an attempt against those of its neighbours on the path.
func (a *Auditor) recordStep(m message, ledger ir.LedgerID, time ir.Time, e *event.Event) {
	attempt := &e.Attempt
	pathIndex, ok := a.resolvePath(pathKey{source: m.id.Source, destination: m.id.Destination, path: attempt.Path})
	if !ok || a.paths[pathIndex].settlement && attempt.Kind != ir.KindExpire {
		a.addViolation(RuleInvalidPath, m.id, "links %v of %s attempt %d are not registered links from the source to the destination", attempt.Path.Links(), attempt.Kind, attempt.Number)
		return
	}
	path := &a.paths[pathIndex]
	position := slices.Index(path.ledgers, ledger)
	hopCount := len(path.ledgers) - 1
	if e.Kind == event.Forwarded && (position <= 0 || position == hopCount) {
		a.addViolation(RuleWrongLedger, m.id, "%s forwarded attempt %d but is not an intermediate ledger of its path", a.registry.GetLedgerName(ledger), attempt.Number)
		return
	}
	if position > 0 && int(e.HopCount) != position {
		a.addViolation(RuleHopCount, m.id, "attempt %d has %d receipts at %s, expected %d", attempt.Number, e.HopCount, a.registry.GetLedgerName(ledger), position)
	}
	j, restores := a.getJourney(m, attempt.Number), &a.getLog(ledger).restores
	isRepeat := j == nil || j.pathIndex == pathIndex && j.hasPosition(position)
	held := heldViolation{attempt: attemptKey{id: m.id, number: attempt.Number}, ledgers: path.ledgers[:position], receivedAt: time}
	if restores.hasReadLostBlocks {
		held.ledgers = path.ledgers[:position+1]
	}
	if len(restores.intervals) > 0 && position < hopCount && (!isRepeat || restores.hasReadLostBlocks) {
		m.flags |= flagSentAfterRestore
	}
	if isRepeat {
		if held.rule = RuleAttemptRepeated; e.Kind == event.Forwarded {
			held.rule = RuleDuplicateForward
		}
		a.holdViolation(held, "%s logged attempt %d twice", a.registry.GetLedgerName(ledger), attempt.Number)
		return
	}
	if j.positions == 0 {
		j.pathIndex, j.kind = pathIndex, attempt.Kind
	} else if j.pathIndex != pathIndex || j.kind != attempt.Kind {
		held.rule, held.ledgers = RuleUnknownAttempt, path.ledgers[:1]
		a.holdViolation(held, "%s has another path or kind for attempt %d than a different ledger", a.registry.GetLedgerName(ledger), attempt.Number)
		return
	}
	if j.positions == 0 || position == 0 {
		j.startedAt = time
	}
	if hop, received := position-1, (hopEnd{chain: e.Previous, time: time}); hop >= 0 && j.hasPosition(hop) {
		a.compareHop(m, attempt, path, hop, j.hops[hop], received)
	} else if hop >= 0 {
		j.hops[hop] = received
	}
	if sent := (hopEnd{chain: attempt.Chain, time: time}); j.hasPosition(position + 1) {
		a.compareHop(m, attempt, path, position, sent, j.hops[position])
	} else if position < hopCount {
		j.hops[position] = sent
	}
	j.positions |= 1 << position
}

func (a *Auditor) compareHop(m message, attempt *event.Attempt, path *pathRecord, hop int, sent, received hopEnd) {
	if sent.chain != received.chain {
		held := heldViolation{
			rule: RuleBrokenChain, attempt: attemptKey{id: m.id, number: attempt.Number}, ledgers: path.ledgers[:hop+1], receivedAt: received.time,
		}
		a.holdViolation(held, "hop %d of attempt %d, %s, left with chain %x and arrived with %x", hop+1, attempt.Number, a.registry.FormatLink(attempt.Path[hop]), sent.chain, received.chain)
	} else if path.windows[hop] > 0 {
		a.checkWindow(m, attempt, path, hop, sent.time, received.time)
	}
}
