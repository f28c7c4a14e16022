package gateway_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newSizedOrderedSend(channel string, size int) *ir.Send {
	send := newSizedSend(hub, size)
	send.Channel, send.Ordered = channel, true
	return send
}

func TestOrderedSendInFlightDoesNotSkipARefusedOne(t *testing.T) {
	t.Parallel()
	for _, channelCount := range []int{1, 100} {
		f, transaction := newBudgetFixture(t, 1), ir.ClientTransaction{}
		for index := range channelCount {
			transaction.Operations = append(transaction.Operations, newSizedOrderedSend(strconv.Itoa(index), 0))
		}
		expectResults := func(sequence, acknowledged uint64, expected ir.Code) {
			transaction.Sequence, transaction.Acknowledged = sequence, acknowledged
			results := f.submitHeavy(transaction).Results
			for index := range channelCount {
				expectCode(t, results[index].Err, expected)
			}
		}
		f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Paused = true })
		expectResults(1, 0, ir.CodePaused)
		f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Paused = false })
		expectResults(2, 0, ir.CodePaused)
		expectResults(3, 1, "")
	}
}

func TestSmallOrderedSendDoesNotSkipOneAboveTheBacklog(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 256 << 10 })
	results := f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: []ir.Operation{
		newSizedOrderedSend("a", 100<<10), newSizedOrderedSend("a", 200<<10),
		newSizedOrderedSend("a", 0), newSizedOrderedSend("b", 0),
	}}).Results
	for index, expected := range []ir.Code{"", ir.CodeBacklogFull, ir.CodeBacklogFull, ""} {
		expectCode(t, results[index].Err, expected)
	}
}

func TestLinkRateLimitIsNotStoredUnderAKey(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newSizedSend(hub, 0)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.Removed = true })
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 1 })
	for _, sendCount := range []int{100, 1, 100} {
		var response ir.Response
		f.alpha.Include(f.alpha.Sign(ir.ClientTransaction{ // A refusal at admission reaches no block.
			Sender: heavyClient, Producer: f.alpha.NewProducer(), Sequence: 1, Operations: repeatSend(sendCount, send),
		}), func(final ir.Response) { response = final })
		f.alpha.WaitForResponses()
		expectCode(t, response.Err, "")
		for _, result := range response.Results[:sendCount] {
			expectCode(t, result.Err, "")
		}
	}
}

func TestLinkRefusesOrderedSendsOnlyOfAProducerThatResendsThem(t *testing.T) {
	t.Parallel()
	var plain ir.ProducerID
	for producer, expected := range map[ir.ProducerID]ir.Code{plain: "", plain.MarkResending(): ir.CodeRateLimited} {
		f := newBudgetFixture(t, 1)
		f.reviseLink("hub", "beta", func(link *registry.Link) { link.Removed = true })
		f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 2 })
		operations := repeatSend(20, newSizedOrderedSend("a", 0))
		response := f.submitHeavy(ir.ClientTransaction{Producer: producer, Sequence: 1, Operations: operations})
		expectCode(t, response.Results[19].Err, expected)
	}
}

func TestLinkRefusesNoUnorderedSendOfASharedTransaction(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.Removed = true })
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 2 })
	response := f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: repeatSend(20, newSizedSend(hub, 0))})
	expectCode(t, response.Results[19].Err, "")
}

func TestFenceOverflowRefusesNoChannelOfAnotherStream(t *testing.T) {
	t.Parallel()
	const channelCount = 200
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 256 << 10 })
	var operations []ir.Operation
	for index := range channelCount {
		operations = append(operations, newSizedOrderedSend(strconv.Itoa(index), 8<<10))
	}
	lastChannel := strconv.Itoa(channelCount - 1)
	otherStreamSend := newSizedOrderedSend(lastChannel, 0)
	otherStreamSend.Destination = beta
	operations = append(operations, newSizedOrderedSend(lastChannel, 0), otherStreamSend)
	results := f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: operations}).Results
	for index, expected := range []ir.Code{ir.CodeBacklogFull, ir.CodeBacklogFull, ""} {
		expectCode(t, results[channelCount-1+index].Err, expected)
	}
}

func TestFenceOverflowRefusesNoOtherChannel(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 256 << 10 })
	sendAfterRefusals := func(channelCount int) *ir.Error {
		var operations []ir.Operation
		for index := range channelCount {
			operations = append(operations, newSizedOrderedSend(strconv.Itoa(index), 16<<10))
		}
		operations = append(operations, newSizedOrderedSend("small", 0))
		transaction := ir.ClientTransaction{Producer: f.alpha.NewProducer(), Sequence: 1, Operations: operations}
		results := f.submitHeavy(transaction).Results
		expectCode(t, results[channelCount-1].Err, ir.CodeBacklogFull)
		return results[channelCount].Err
	}
	expectCode(t, sendAfterRefusals(64), "")
	expectCode(t, sendAfterRefusals(100), "")
}

func TestOrderedSendInFlightDoesNotSkipOneThatARestoreRefused(t *testing.T) {
	f, send, other := newFixture(t), newSend(beta), newSend(beta)
	send.Ordered, other.Ordered, other.Channel = true, true, "other"
	f.restoreAlpha()
	results := f.alpha.Execute(send, &ir.Reconcile{Channels: true}, send, other)
	for index, expected := range []ir.Code{ir.CodeRolledBack, "", ir.CodeRolledBack, ""} {
		expectCode(t, results[index].Err, expected)
	}
}

func TestPermanentRefusalFencesItsChannelFromRulesVersion4(t *testing.T) {
	t.Parallel()
	for rulesVersion, expected := range map[uint32]ir.Code{3: "", 4: ir.CodePaused} {
		t.Run(strconv.Itoa(int(rulesVersion)), func(t *testing.T) {
			f := newFixtureWithRules(t, rulesVersion)
			valid, invalid, other := newSend(hub), newSend(hub), newSend(hub)
			valid.Ordered, invalid.Ordered, invalid.Timeout, other.Ordered, other.Channel = true, true, 1, true, "other"
			results := f.submitHeavy(ir.ClientTransaction{
				Sequence: 1, Operations: []ir.Operation{valid, invalid, other, newSend(hub)},
			}).Results
			for index, code := range []ir.Code{"", ir.CodeDeadlineTooShort, "", ""} {
				expectCode(t, results[index].Err, code)
			}
			// Sequence 3 acknowledges the permanent refusal, but not the transient one of sequence 2.
			for acknowledged, code := range []ir.Code{expected, expected, ""} {
				expectCode(t, f.submitHeavy(ir.ClientTransaction{
					Sequence: 2 + uint64(acknowledged), Acknowledged: uint64(acknowledged), Operations: []ir.Operation{valid},
				}).Results[0].Err, code)
			}
		})
	}
}
