package ordering_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
)

var (
	errPaused      = &ir.Error{Code: ir.CodePaused}
	errUnavailable = &ir.Error{Code: ir.CodeUnavailable}
	errRolledBack  = &ir.Error{Code: ir.CodeRolledBack}
)

// modelMessage is a message, and from its transmission on also a transaction.
type modelMessage struct {
	ordering.Message
	// number is its position in the application's channel, from 0.
	number int
	// isApplied and refusal are the ledger's state of the transaction.
	isApplied bool
	refusal   *ir.Error
	// hasFailed and hasUnknownFate are what the application is told.
	hasFailed, hasUnknownFate bool
}

// modelWindow has the unanswered transactions of one producer ID, which the ledger applies in order.
type modelWindow struct {
	messages []*modelMessage
	// isFenced is the ledger's fence. Only a transaction that starts in an empty window acknowledges it.
	isFenced bool
	// isDraining is set once the producer has received a refusal.
	isDraining bool
}

// model is an application, its producer and a ledger. The application ignores errors until it calls repairChannel.
type model struct {
	random   *rand.Rand
	channel  ordering.Channel
	producer ordering.Producer
	// hasFaults enables the ledger's refusals.
	hasFaults bool

	nextNumber int
	// firstFailure is the lowest number that has failed since the last repair, or -1.
	firstFailure int

	acceptedCount    uint64
	queue, finished  []*modelMessage
	window           *modelWindow
	abandonedWindows []*modelWindow
	knowsFences      bool

	hasFences  bool
	savedCount int
	violation  string
}

func (m *model) recordFailure(number int) {
	if m.firstFailure < 0 || number < m.firstFailure {
		m.firstFailure = number
	}
}

func (m *model) sendMessage() {
	if message, err := m.channel.Accept(&m.producer, m.acceptedCount+1); err != nil {
		m.recordFailure(m.nextNumber)
	} else {
		m.acceptedCount++
		m.queue = append(m.queue, &modelMessage{Message: message, number: m.nextNumber})
	}
	m.nextNumber++
}

func (m *model) failMessage(message *modelMessage, cause *ir.Error) {
	message.Fail(cause)
	message.hasFailed = true
	m.finished = append(m.finished, message)
}

func (m *model) transmitMessage() {
	w := m.window
	if len(w.messages) == 0 {
		*w = modelWindow{}
	}
	if len(m.queue) == 0 || w.isDraining {
		return
	}
	switch isAdmitted, err := m.queue[0].Admit(); {
	case err != nil && len(w.messages) == 0: // Results are reported in order.
		m.failMessage(m.queue[0], err)
	case isAdmitted:
		m.queue[0].Transmit(m.knowsFences)
		w.messages = append(w.messages, m.queue[0])
	default:
		return
	}
	m.queue = m.queue[1:]
}

// applyTransaction is a step of the ledger. It reports whether w had an unapplied transaction.
func (m *model) applyTransaction(w *modelWindow) bool {
	index := slices.IndexFunc(w.messages, func(message *modelMessage) bool { return !message.isApplied })
	if index < 0 {
		return false
	}
	message := w.messages[index]
	if message.isApplied = true; w.isFenced || m.hasFaults && m.random.IntN(4) == 0 {
		message.refusal, w.isFenced = errPaused, m.hasFences
		return true
	}
	if message.number != m.savedCount || message.hasFailed {
		m.violation = fmt.Sprintf("the ledger saved message %d, expected %d; reported as failed: %t",
			message.number, m.savedCount, message.hasFailed)
	}
	m.savedCount++
	return true
}

func (m *model) receiveAnswer() {
	w := m.window
	if len(w.messages) == 0 || !w.messages[0].isApplied {
		return
	}
	if message := w.messages[0]; message.refusal != nil {
		m.failMessage(message, message.refusal)
		w.isDraining = true
	} else {
		m.finished = append(m.finished, message)
	}
	w.messages = w.messages[1:]
}

// abandonWindow is a stall. The ledger can apply the transactions at any later time.
func (m *model) abandonWindow() {
	for _, message := range m.window.messages {
		if message.IsFenced() {
			if message.isApplied && message.refusal == nil {
				m.violation = fmt.Sprintf("the saved message %d is reported as failed", message.number)
			}
			m.failMessage(message, errUnavailable)
			continue
		}
		m.channel.BeginRecovery()
		message.hasUnknownFate = true
		m.finished = append(m.finished, message)
	}
	for _, message := range m.queue {
		m.failMessage(message, errUnavailable)
	}
	m.abandonedWindows = append(m.abandonedWindows, m.window)
	m.window, m.queue = &modelWindow{}, nil
}

// recoverWindow gets the final answers for an abandoned window, and starts the resend of its refused messages.
func (m *model) recoverWindow() {
	index := slices.IndexFunc(m.abandonedWindows, func(w *modelWindow) bool {
		return slices.ContainsFunc(w.messages, func(message *modelMessage) bool { return message.hasUnknownFate })
	})
	if index < 0 {
		return
	}
	w, resend, hasGap := m.abandonedWindows[index], &modelWindow{}, false
	attempt := m.channel.BeginAttempt()
	for m.applyTransaction(w) {
	}
	for _, message := range w.messages {
		if !message.hasUnknownFate {
			continue
		}
		message.hasUnknownFate = false
		refusal, isUndecidable := message.refusal, m.hasFaults && m.random.IntN(6) == 0
		if isUndecidable {
			refusal = errRolledBack
		}
		switch action := ordering.SelectAction(refusal, !isUndecidable, false); {
		case hasGap || action == ordering.ActionAddGap:
			hasGap, resend.messages = true, nil
			m.channel.AddGap(errRolledBack, ir.ProducerID{})
		case action == ordering.ActionResend:
			resend.messages = append(resend.messages, &modelMessage{number: message.number, hasUnknownFate: true})
			m.channel.EndAttempt(attempt, refusal)
		}
		defer m.channel.EndRecovery()
	}
	for range resend.messages {
		m.channel.BeginRecovery()
	}
	m.abandonedWindows = append(m.abandonedWindows, resend)
}

func (m *model) reportResult() {
	if len(m.finished) == 0 {
		return
	}
	if m.finished[0].Report(); m.finished[0].hasFailed {
		m.recordFailure(m.finished[0].number)
	}
	m.finished = m.finished[1:]
}

// repairChannel is the documented procedure. The application may also call Resume too early, which must do no harm.
func (m *model) repairChannel() {
	hasPending := len(m.queue)+len(m.window.messages)+len(m.finished) > 0
	switch isGap := m.channel.GetState(nil) == ordering.Gap; {
	case hasPending && isGap && len(m.queue) > 0:
		m.channel.Resume()
		m.recordFailure(m.savedCount)
	case hasPending:
	case isGap:
		m.channel.Resume()
		m.nextNumber, m.firstFailure = m.savedCount, -1
	case m.firstFailure >= 0:
		m.channel.Flush(&m.producer, m.acceptedCount)
		m.nextNumber, m.firstFailure = m.firstFailure, -1
	}
}

// The ledger must save the messages 0, 1, 2 and so on, whatever fails, and whenever it gets fences.
func TestChannelSkipsNoMessageOfAModelLedger(t *testing.T) {
	stateCounts := map[ordering.State]int{}
	for seed := range uint64(3000) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0)), hasFaults: true, firstFailure: -1, window: &modelWindow{}}
		m.hasFences = seed%2 == 0
		progressSteps := []func(){
			m.transmitMessage, func() { m.applyTransaction(m.window) }, m.receiveAnswer, m.reportResult,
			m.recoverWindow, m.repairChannel,
		}
		steps := slices.Concat(progressSteps, progressSteps[:4], []func(){
			m.sendMessage, m.sendMessage, m.transmitMessage, m.abandonWindow,
			func() { m.knowsFences = m.hasFences },
			func() { m.hasFences = m.hasFences || m.random.IntN(8) == 0 },
			func() {
				if count := len(m.abandonedWindows); count > 0 {
					m.applyTransaction(m.abandonedWindows[m.random.IntN(count)])
				}
			},
		})
		for range 300 {
			steps[m.random.IntN(len(steps))]()
			stateCounts[m.channel.GetState(&m.producer)]++
		}
		m.hasFaults = false
		for count, lastNumber := 0, m.nextNumber; count < 300; count++ {
			for _, step := range progressSteps {
				step()
			}
			if m.firstFailure < 0 && m.nextNumber <= lastNumber {
				m.sendMessage()
			}
		}
		if m.violation != "" || m.savedCount != m.nextNumber || !m.channel.IsIdle() {
			t.Fatalf("seed %d: %q; the ledger saved %d of %d messages, and the channel is idle: %t",
				seed, m.violation, m.savedCount, m.nextNumber, m.channel.IsIdle())
		}
	}
	if len(stateCounts) != 4 {
		t.Errorf("the runs reached the states %v, expected all four", stateCounts)
	}
}
