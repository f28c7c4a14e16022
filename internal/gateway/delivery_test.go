package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

func TestOneToFourHops(t *testing.T) {
	f := newFixture(t)
	var ids []ir.MessageID
	for _, destination := range []ir.LedgerID{hub, beta, gamma, rollup} {
		ids = append(ids, f.alpha.Send(3, newSend(destination))...)
	}
	expectEqual(t, "the retry count", f.Finish(30*ir.Second).Retries, 0)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	for index, id := range ids {
		report := f.Verify(f.Prove(id))
		expectEqual(t, "the proof's ID", report.ID, id)
		expectEqual(t, "the proof's hop count", len(report.Hops), index/3+1)
	}
	f.Run(5 * ir.Second)
	height := f.hub.GetOverview(f.Now).Height
	f.Run(ir.Minute)
	expectEqual(t, "the height of an idle ledger", f.hub.GetOverview(f.Now).Height, height)
	for _, ledger := range f.Ledgers {
		expectEqual(t, "the outbox count", len(ledger.ListOutboxes()), 0)
		expectEqual(t, "the refusal count", len(ledger.ListRefusals(0, 1)), 0)
	}
}

func TestAttacksAreRefusedAndLogged(t *testing.T) {
	t.Parallel()
	for _, attack := range forge.ListAttacks() {
		t.Run(attack.Name, func(t *testing.T) {
			f, source, from, to := newSeededFixture(t, 1), "alpha", "beta", "gamma"
			if attack.Name == "skipped_window" {
				source, from, to = "rollup", "gamma", "beta"
			}
			link, sender, receiver := f.GetLink(from, to), f.GetLedger(from), f.GetLedger(to)
			link.IsCut = true
			f.RotateKeys(0, *f.Registry.GetProfile(link.ID).KeySets["attestor"])
			id := f.GetLedger(source).Send(1, newSend(receiver.ID))[0]
			f.GetLedger(source).Execute(&ir.Retry{ID: id})
			f.RunUntil(10*ir.Second, "two batches", func() bool { return sender.ReadBatch(link.ID, 2) != nil })
			genuine := f.ReadDelivery(link.ID, 1)
			forged, err := f.BuildAttack(attack, forge.Material{Genuine: genuine, Other: f.ReadDelivery(link.ID, 2)})
			if err != nil {
				t.Fatal(err)
			}
			if attack.IsReplay && !attack.NeedsKeys {
				expectCode(t, receiver.Submit(genuine.Encode(), nil), "")
			}
			_ = receiver.Submit(forged.Encode(), nil) // an authentic batch is admitted, and its packet refused
			f.Run(ir.Second)
			refusals := receiver.ListRefusals(0, 10)
			expectEqual(t, "the refusal count", len(refusals), 1)
			expectCode(t, &refusals[0].Err, attack.Code)
			expectEqual(t, "whether the message has a verdict", f.getVerdict(id) != 0, attack.IsReplay)
			link.IsCut = false
			expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 1)
			f.Verify(f.Prove(id))
		})
	}
}

func TestProducersAreIdempotent(t *testing.T) {
	f := newFixture(t)
	var responses []ir.Response
	submit := func(sequence, acknowledged uint64, destination ir.LedgerID) *ir.Error {
		transaction := ir.ClientTransaction{Sequence: sequence, Acknowledged: acknowledged, Operations: repeatSend(1, newSend(destination))}
		return f.alpha.Submit(f.alpha.Sign(transaction), func(response ir.Response) { responses = append(responses, response) })
	}
	expectCode(t, submit(2, 0, beta), ir.CodeSequenceGap)
	expectCode(t, submit(1, 0, beta), "")
	f.alpha.ChangeLeader()
	expectCode(t, submit(3, 0, beta), ir.CodeSequenceGap)
	for _, err := range []*ir.Error{submit(1, 0, beta), submit(1, 0, hub), submit(2, 1, beta), submit(1, 0, beta)} {
		expectCode(t, err, "")
	}
	f.Run(200)
	expectCode(t, submit(3, 1, beta), "")
	f.RunUntil(ir.Second, "five responses", func() bool { return len(responses) == 5 })
	expectCode(t, submit(4, 1, beta), "") // the refused repeats must not hide the pending sequence 3
	expectEqual(t, "the saved count", f.Finish(ir.Minute).Saved, 4)
	expectEqual(t, "the repeat's ID", responses[1].Results[0].Sent[0], responses[0].Results[0].Sent[0])
	expectCode(t, responses[2].Err, ir.CodeIdempotencyConflict)
	expectCode(t, responses[4].Err, ir.CodePruned)
}

func TestProducerResumesAfterRefusalAtApply(t *testing.T) {
	f := newFixture(t)
	var codes []ir.Code
	submit := func(sequence uint64, validUntil ir.Time) {
		transaction := ir.ClientTransaction{Sequence: sequence, ValidUntil: validUntil, Operations: repeatSend(1, newSend(beta))}
		expectCode(t, f.alpha.Submit(f.alpha.Sign(transaction), func(response ir.Response) {
			if response.Err != nil {
				codes = append(codes, response.Err.Code)
			}
		}), "")
	}
	submit(1, f.Now) // it expires before its block
	submit(2, 0)
	f.alpha.WaitForResponses()
	submit(1, 0)
	submit(2, 0)
	expectEqual(t, "the saved count", f.Finish(ir.Minute).Saved, 2)
	if !slices.Equal(codes, []ir.Code{ir.CodeTransactionExpired, ir.CodeSequenceGap}) {
		t.Fatalf("the refusals are %v", codes)
	}
}

func TestLinkResumesAfterRefusalAtApply(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	f.alpha.Send(1, newSend(hub))
	f.alpha.Send(1, newSend(hub))
	attestors := *f.Registry.GetProfile(link.ID).KeySets["attestor"]
	f.RotateKeys(2*ir.Second, attestors)
	first, second := f.ReadDelivery(link.ID, 1), f.ReadDelivery(link.ID, 2)
	var err error
	first.Evidence, err = forge.Forge{Registry: f.Registry.Genesis(), Keyring: f.Keyring}.SignCheckpoint(link.ID, first.Checkpoint)
	expectEqual(t, "the signing error", err, nil)
	f.Run(f.Registry.GetKeySet(attestors.Name).GetEpoch(1).ValidUntil.Sub(f.Now))
	expectCode(t, f.hub.Submit(first.Encode(), nil), "") // its epoch ends before its block
	expectCode(t, f.hub.Submit(second.Encode(), nil), "")
	f.Step()
	f.hub.ChangeLeader()
	expectEqual(t, "the admitted cursor", f.hub.GetInbound(link.ID).Admitted, 2)
	f.Run(500)
	expectEqual(t, "the admitted cursor", f.hub.GetInbound(link.ID).Admitted, 0)
	link.IsCut = false
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
}

func TestApplicationEffectsAreAtomic(t *testing.T) {
	f := newFixture(t)
	for _, payload := range []string{"set:k/a send:gamma:set:k/lost fail", "set:k/b panic", "set:k/c overflow", "set:k/d send:gamma:set:k/e return:ok", "callback_panic"} {
		send := newSend(beta)
		send.Payload = []byte(payload)
		f.alpha.Send(1, send)
	}
	f.Finish(ir.Minute)
	f.expectKeys(beta, "k/", "k/d=1;")
	f.expectKeys(gamma, "k/", "k/e=1;")
	f.expectKeys(alpha, "outcome/", "outcome/beta/1=application_error:scripted failure;outcome/beta/2=application_error:the application panicked;"+
		"outcome/beta/3=application_error:the application returned 1025 bytes, the limit is 1024;outcome/beta/4=executed:ok;")
	expectEqual(t, "the callback error count", f.alpha.GetOverview(f.Now).Totals.CallbackErrors, 1)
}

func TestCallsFanOut(t *testing.T) {
	f := newFixture(t)
	call := func(input string) ir.Operation { return &ir.Call{Application: "script", Input: []byte(input)} }
	results := f.alpha.Execute(
		call("set:k/x send:beta send:nowhere"), call("set:k/b set:k/d send:beta send:hub send:beta"), call("set:k/a set:k/d set:k/e set:l delete:k/b list:k/"))
	expectCode(t, results[0].Err, ir.CodeApplicationError)
	expectEqual(t, "the last sequence", results[1].Sent[2].Sequence, 2)
	expectEqual(t, "the scan", string(results[2].Output), "k/a=1;k/d=1;k/e=1;")
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 3)
}

func TestSourceRefusesWhatCannotWork(t *testing.T) {
	f := newFixture(t)
	for code, change := range map[ir.Code]func(*ir.Send){
		ir.CodeUnknownLedger:      func(s *ir.Send) { s.Destination = 99 },
		ir.CodeUnknownApplication: func(s *ir.Send) { s.Application = "missing" },
		ir.CodeInvalidArgument:    func(s *ir.Send) { s.Destination = alpha },
		ir.CodeTooLarge:           func(s *ir.Send) { s.Payload = make([]byte, 256<<10+1) },
		ir.CodeNoPath:             func(s *ir.Send) { s.Policy.MaxHops = 1 },
		ir.CodeDeadlineTooShort:   func(s *ir.Send) { s.Timeout = 799 },
	} {
		send := newSend(beta)
		change(send)
		expectCode(t, f.alpha.Execute(send)[0].Err, code)
	}
	id := f.alpha.Send(1, newSend(beta))[0]
	expectCode(t, f.alpha.Submit(f.alpha.Sign(ir.ClientTransaction{Sender: "user", Sequence: 1, Operations: []ir.Operation{&ir.Cancel{ID: id}, &ir.Archive{}}}), func(response ir.Response) {
		expectCode(t, response.Results[0].Err, ir.CodeUnauthorized)
		expectCode(t, response.Results[1].Err, ir.CodeUnauthorized)
	}), "")
	expectEqual(t, "the saved count", f.Finish(ir.Minute).Saved, 1)
}

func TestInboxKeepsMessagesUntilCommit(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(5, &ir.Send{Destination: beta, Application: inbox.Name, Channel: "c", Ordered: true, Payload: []byte("text")})
	f.Settle(ir.Minute)
	results := f.beta.Execute(&ir.Call{Application: inbox.Name, Input: inbox.EncodeCommit(2)}, &ir.Call{Application: inbox.Name, Input: inbox.EncodeCommit(6)})
	expectCode(t, results[0].Err, "")
	expectCode(t, results[1].Err, ir.CodeApplicationError)
	response, refusal := f.beta.QueryApplication(inbox.Name, inbox.EncodeRead(0, 2))
	expectCode(t, refusal, "")
	page, err := inbox.DecodePage(response)
	if err != nil || page.Last != 5 || len(page.Entries) != 2 || page.Entries[0].Cursor != 3 || page.Entries[1].Message.ID.String() != "alpha/beta/inbox/4" || string(page.Entries[1].Message.Payload) != "text" {
		t.Fatal(page, err)
	}
	f.Finish(ir.Minute)
}
