package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// newLimitedFixture limits the only link to gamma.
func newLimitedFixture(t *testing.T, rateLimit uint32) *fixture {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = rateLimit })
	return f
}

func (f *fixture) signHeavy(producer ir.ProducerID, sequence uint64, operations []ir.Operation) []byte {
	return f.alpha.Sign(ir.ClientTransaction{
		Sender: heavyClient, Producer: producer, Sequence: sequence, Operations: operations,
	})
}

// runWriters keeps writerCount transactions of operations in flight for a minute, and repeats the refused ones in a
// random order. It returns the longest delay before an admission.
func (f *fixture) runWriters(writerCount int, operations []ir.Operation) (maxDelay ir.Duration) {
	type write struct {
		signed     []byte
		startedAt  ir.Time
		isAdmitted bool
	}
	writes := make([]write, writerCount)
	for end := f.Now.Add(ir.Minute); f.Now < end; f.Run(500) {
		for _, index := range f.Random.Perm(writerCount) {
			current := &writes[index]
			if current.signed == nil {
				*current = write{signed: f.signHeavy(f.alpha.NewProducer(), 1, operations), startedAt: f.Now}
			}
			if !current.isAdmitted {
				maxDelay = max(maxDelay, f.Now.Sub(current.startedAt))
				current.isAdmitted = f.alpha.Submit(current.signed, func(response ir.Response) {
					expectCode(f.t, response.Results[len(operations)-1].Err, "")
					*current = write{}
				}) == nil
			}
		}
	}
	return maxDelay
}

func TestConcurrentSendsAreDelayedToTheRateOfTheirLink(t *testing.T) {
	const rateLimit = 10
	ordered := newSizedSend(gamma, 0)
	ordered.Ordered = true
	for name, test := range map[string]struct {
		writerCount int
		operations  []ir.Operation
	}{
		"keyed":          {64, repeatSend(1, newSizedSend(gamma, 0))},
		"shared":         {1, repeatSend(32, newSizedSend(gamma, 0))},
		"shared ordered": {1, repeatSend(32, ordered)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, rateLimit)
			if maxDelay := f.runWriters(test.writerCount, test.operations); maxDelay > 8*ir.Second {
				t.Errorf("a transaction was delayed by %d ms, expected at most 8 s", maxDelay)
			}
			if saved := f.alpha.GetOverview(f.Now).Totals.Saved; saved < 60*rateLimit || saved > 70*rateLimit {
				t.Errorf("%d messages were saved in a minute, expected %d per second and a burst", saved, rateLimit)
			}
			verdict := f.sendWithTimeout(*newSizedSend(gamma, 0), 15*ir.Second)
			expectEqual(t, "the other client's verdict", verdict, ir.VerdictExecuted)
		})
	}
}

func TestDelayedSendsHoldBackNeitherAnotherLinkNorALaterSend(t *testing.T) {
	f := newLimitedFixture(t, 1)
	submitSend := func(destination ir.LedgerID) *ir.Error {
		return f.alpha.Submit(f.signHeavy(f.alpha.NewProducer(), 1, repeatSend(1, newSizedSend(destination, 0))), nil)
	}
	for range 5 {
		expectCode(t, submitSend(gamma), "")
	}
	for range 100 {
		expectCode(t, submitSend(gamma), ir.CodeRateLimited)
	}
	expectCode(t, submitSend(beta), "")
	f.Run(3 * ir.Second) // The refused transactions are not repeated.
	expectCode(t, submitSend(gamma), "")
}

func TestNewLeaderCountsPendingSendsAndAdmitsTheirRepeats(t *testing.T) {
	f := newLimitedFixture(t, 1)
	producer, operations := f.alpha.NewProducer(), repeatSend(6, newSizedSend(gamma, 0))
	expectCode(t, f.alpha.Submit(f.signHeavy(producer, 1, operations), nil), "")
	f.alpha.ChangeLeader()
	expectCode(t, f.alpha.Submit(f.signHeavy(producer, 1, operations), nil), "")
	expectCode(t, f.alpha.Submit(f.signHeavy(producer, 2, operations), nil), ir.CodeRateLimited)
}

func TestKnownIssueUnrefusableSendsExceedARateLimitedLink(t *testing.T) {
	ordered := newSizedSend(gamma, 0)
	ordered.Ordered = true
	for name, operations := range map[string][]ir.Operation{
		"ordered sends": repeatSend(1500, ordered),
		"call":          {&ir.Call{Application: "script", Input: []byte(strings.Repeat("send:gamma: ", 1500))}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 50)
			f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: operations})
			verdict := f.sendWithTimeout(*newSizedSend(gamma, 0), 10*ir.Second)
			knownissue.Expect(t, verdict == ir.VerdictExpired, "one transaction expires another client's message")
		})
	}
}

func TestInvalidSendsPassTheAdmissionOfLinkShares(t *testing.T) {
	f := newLimitedFixture(t, 1)
	for _, send := range []ir.Send{
		{Destination: alpha, Application: "script"}, {Destination: 99, Application: "script"}, {Destination: gamma},
		{Destination: gamma, Application: "script", Timeout: 1},
		{Destination: gamma, Application: "script", Via: []ir.LedgerID{alpha, 99, gamma}},
	} {
		expectEqual(t, "whether the block refuses the send", f.alpha.Execute(&send)[0].Err != nil, true)
	}
}

func TestLinkShareRefusesNoSendOfAHandler(t *testing.T) {
	const sendCount = 30
	commands := strings.Repeat("send:gamma: ", sendCount)
	call := &ir.Call{Application: "script", Input: []byte(commands)}
	for name, operation := range map[string]ir.Operation{
		"OnCall": call, "OnMessage": newHubSend(commands), "OnOutcome": newHubSend("callback/ " + commands),
	} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 2)
			f.submitHeavy(ir.ClientTransaction{
				Producer: ir.ProducerID{}.MarkResending(), Sequence: 1,
				Operations: []ir.Operation{operation, operation},
			})
			expected := uint64(2 * sendCount)
			if name == "OnOutcome" { // OnMessage runs those commands too.
				expected *= 2
			}
			f.Run(5 * ir.Second)
			saved := f.alpha.GetOverview(f.Now).Totals.Saved + f.hub.GetOverview(f.Now).Totals.Saved
			expectEqual(t, "the count of messages to gamma", saved-f.hub.GetOverview(f.Now).Totals.Executed, expected)
		})
	}
}

func TestFanOutDelaysTheNextSendByLessThanARequestTimeout(t *testing.T) {
	f := newLimitedFixture(t, 2)
	_, refusal := f.executeHeavy(&ir.Call{Application: "script", Input: []byte(strings.Repeat("send:gamma: ", 100))})
	expectCode(t, refusal, "")
	signed := f.signHeavy(f.alpha.NewProducer(), 1, repeatSend(1, newSizedSend(gamma, 0)))
	expectCode(t, f.alpha.Submit(signed, nil), ir.CodeRateLimited)
	f.Run(11 * ir.Second)
	expectCode(t, f.alpha.Submit(signed, nil), "")
}
