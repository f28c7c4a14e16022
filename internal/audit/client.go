package audit

import (
	"cmp"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// SendResult is what a client learned about a send.
type SendResult uint8

// Send results.
const (
	// SendSaved: the client was told that the message is saved.
	SendSaved SendResult = 1 + iota
	// SendRefused: the client was told that the message is not saved.
	SendRefused
	// SendUnknown: the client got no answer, so the message may or may not be saved.
	SendUnknown
)

// Send is a client's record of one send and its result.
type Send struct {
	// ID has a Sequence only for SendSaved.
	ID     ir.MessageID
	Result SendResult
	// ReportedAt is the client's time when it got the result.
	ReportedAt ir.Time
	// Order increases with each send of one Producer. Sends of different producers have no order.
	Producer, Order uint64
	Sender, Channel string
	Ordered         bool
	// Timeout is as in ir.Send.
	Timeout     ir.Duration
	PayloadSize uint32
	// Payload is the fingerprint of the payload's SHA-256.
	Payload event.Fingerprint
	// Ambiguous is set if another send on the stream may have the same payload. The audit then
	// cannot tell whether this send was saved twice, or saved although refused.
	Ambiguous bool
}

// Observation is a client's record of seeing a message's outcome.
type Observation struct {
	ID         ir.MessageID
	Verdict    ir.Verdict
	ObservedAt ir.Time
}

// RecordSend checks a send. Each send is recorded once, when its result is known or given up on.
func (a *Auditor) RecordSend(send *Send) {
	a.report.ClientSends++
	description := event.Message{Sender: send.Sender, Channel: send.Channel, PayloadSize: send.PayloadSize, Payload: send.Payload}
	content := hashContent(&description, send.Ordered, cmp.Or(send.Timeout, ir.DefaultTimeout))
	if send.Result != SendSaved {
		if s := a.getStream(send.ID.Stream); send.Result == SendUnknown {
			s.unknown[content]++
		} else if !send.Ambiguous {
			s.refused[content]++
		}
		return
	}
	m := a.getMessage(send.ID)
	if m.has(flagReported) {
		a.addViolation(RuleIDReused, m.id, "two sends were reported saved with this ID")
		return
	}
	if m.has(flagSaved) {
		a.compareSend(m, m.content, content, newShortTime(send.ReportedAt), m.saveTime)
	} else {
		m.content, m.saveTime = content, newShortTime(send.ReportedAt)
	}
	m.flags |= flagReported
	if !send.Ambiguous {
		m.flags |= flagUnique
	}
	if !m.has(flagDecided) {
		a.undecided++
	}
	if !m.has(flagSettled) {
		a.unsettled++
	}
	if send.Ordered {
		a.recordChannelSend(m, send)
	}
}

// RecordObservation checks an outcome that a client saw.
func (a *Auditor) RecordObservation(observation Observation) {
	m := a.getMessage(observation.ID)
	observedAt := newShortTime(observation.ObservedAt)
	a.compareVerdict(m, observation.Verdict, "the client")
	if m.has(flagDecided) {
		a.checkFinality(m, RuleObservedBeforeFinal, m.id.Destination, observedAt, m.decisionTime)
	} else if !m.has(flagObserved) || observedAt.sub(m.decisionTime) < 0 {
		m.decisionTime = observedAt
	}
	m.flags |= flagObserved
}

func (a *Auditor) compareSend(m message, saved, sent event.Fingerprint, reportedAt, savedAt shortTime) {
	if saved != sent {
		a.addViolation(RuleMessageAltered, m.id, "the source's payload, sender, channel or timeout differs from the client's")
	}
	a.checkFinality(m, RuleReportedBeforeFinal, m.id.Source, reportedAt, savedAt)
}

func (a *Auditor) checkFinality(m message, rule Rule, ledgerID ir.LedgerID, clientTime, blockTime shortTime) {
	ledger := a.registry.GetLedger(ledgerID)
	elapsed := clientTime.sub(blockTime)
	if ledger != nil && elapsed+a.config.ClockTolerance < ledger.FinalityDelay {
		a.addViolation(rule, m.id, "the client knew %d ms after the block time, and the finality delay of %s is %d ms", elapsed, ledger.Name, ledger.FinalityDelay)
	}
}
