package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

func (f *fixture) submitAsFirstMember(role string, unsigned optimistic.Unsigned) {
	f.t.Helper()
	signer := f.sign(f.profile.KeySets[role], 1, unsigned.Hash(f.Registry.Network(), linkID))
	f.submit(destination, &ir.ProtocolTransaction{Link: linkID, Body: unsigned.Encode(signer)})
}

// getFirstCheckpoint returns the checkpoint of the link's first batch.
func (f *fixture) getFirstCheckpoint() ir.Checkpoint {
	f.t.Helper()
	return f.getBatchCheckpoint(1)
}

func (f *fixture) getBatchCheckpoint(sequence uint64) ir.Checkpoint {
	f.t.Helper()
	delivery, err := ir.DecodeDelivery(f.GetGateway(source).ReadBatch(linkID, sequence))
	if err != nil {
		f.t.Fatal(err)
	}
	checkpoint, err := delivery.ComputeCheckpoint()
	if err != nil {
		f.t.Fatal(err)
	}
	return checkpoint
}

func TestWindowsOverlapWhetherLongOrShorterThanFinality(t *testing.T) {
	for _, window := range []ir.Duration{100, 15 * ir.Second} {
		f := newFixture(t, optimistic.Name, window)
		f.send(10 * time.Second)
		if executed := f.getOverview(destination).Totals.Executed; (executed > 0) != (window.Std() < 10*time.Second) {
			t.Errorf("window %d: %d messages executed within 10 s", window, executed)
		}
		f.waitForExecution(700 * time.Millisecond)
		if refusals := f.GetGateway(destination).ListRefusals(0, 10); len(refusals) > 0 {
			t.Errorf("window %d: refusals %+v", window, refusals)
		}
	}
}

func TestWindowStartsWhenTheSendersBlockIsFinal(t *testing.T) {
	const window, maxOverhead = 400 * time.Millisecond, 30 * time.Millisecond
	f := newFixture(t, optimistic.Name, ir.Duration(window.Milliseconds()))
	for index := range uint64(5) {
		f.sendWithTimeout(0)
		f.waitUntil(2*finalityDelay+window+maxOverhead, "the message executes", func() bool {
			return f.getOverview(destination).Totals.Executed > index
		})
		f.World.RunFor(5 * time.Second)
	}
}

func TestStandbyProposerTakesOverAndYields(t *testing.T) {
	f := newFixture(t, optimistic.Name, ir.Second)
	proposers := f.profile.KeySets[optimistic.RoleProposer].Members
	f.send(time.Second)
	if f.submissions[proposers[1]] > 0 {
		t.Errorf("the standby claimed while the primary was up: %v", f.submissions)
	}
	f.World.PowerOff(proposers[0])
	f.World.PowerOff(f.profile.KeySets[optimistic.RoleWatcher].Members[0])
	f.send(3 * time.Second)
	f.waitForExecution(time.Second)
	f.Start(proposers[0])
	f.send(3 * time.Second)
	clear(f.submissions)
	f.send(time.Second)
	f.waitForExecution(time.Second)
	if f.submissions[proposers[1]] > 0 {
		t.Errorf("the standby still claims: %v", f.submissions)
	}
}

func TestFalseClaimRemovesItsProposerAndTheStandbyClaimsAgain(t *testing.T) {
	runFalseClaim(newFixture(t, optimistic.Name, 5*ir.Second))
	f := newFixtureWithBlockInterval(t, optimistic.Name, 5*ir.Second, sendInterval)
	runFalseClaim(f)
	if claims := f.getCounter("claims"); claims < 2*f.savedCount {
		t.Errorf("%d claims for %d messages in separate blocks, expected each to be claimed twice", claims, f.savedCount)
	}
}

func runFalseClaim(f *fixture) {
	f.send(2 * time.Second)
	forged := f.getFirstCheckpoint()
	forged.Root[0]++
	f.submitAsFirstMember(optimistic.RoleProposer, optimistic.NewClaim(0, []ir.Checkpoint{forged}))
	f.waitUntil(3*time.Second, "the lie is proven", func() bool { return f.getCounter("lies") == 1 })
	f.waitForExecution(2 * time.Second)
	batchCount := uint64(len(f.GetGateway(destination).ListArrivals(linkID, int(f.savedCount)).Batches))
	if claims := f.getCounter("claims"); batchCount == 0 || claims < 2*batchCount+1 {
		f.t.Errorf("%d claims for %d batches, expected the false claim and two for each batch", claims, batchCount)
	}
}

func TestClaimOfAFutureHeightIsChallengedAndNeverExecutes(t *testing.T) {
	f := newFixture(t, optimistic.Name, ir.Second)
	forged := ir.Checkpoint{Ledger: source, Height: 30, Time: f.getTime()}
	delivery := &ir.Delivery{Link: linkID, Sequence: 1, Body: []byte("forged")}
	ir.SealCheckpoint(&forged, []*ir.Delivery{delivery}, nil)
	f.submitAsFirstMember(optimistic.RoleProposer, optimistic.NewClaim(0, []ir.Checkpoint{forged}))
	f.World.RunFor(2 * time.Second)

	// Even with the signatures of two dishonest watchers, one challenge keeps the batch out.
	signAs := func(role string, count int) ir.Quorum {
		return f.sign(f.profile.KeySets[role], count, ir.HashForRole(role, forged.Hash(f.Registry.Network())))
	}
	delivery.Evidence = optimistic.EncodeEvidence(signAs(optimistic.RoleProposer, 1), signAs(optimistic.RoleWatcher, 2))
	var refusal *ir.Error
	f.Submit(destination, delivery, func(response ir.Response) { refusal = response.Err })
	if f.World.RunFor(time.Second); refusal == nil || refusal.Code != ir.CodeClaimChallenged {
		t.Fatalf("the forged delivery got %v, expected claim_challenged", refusal)
	}
	// Once the height exists, its certificate proves the lie.
	f.send(2 * time.Second)
	f.waitForExecution(3 * time.Second)
	if lies := f.getCounter("lies"); lies != 1 {
		t.Errorf("%d proven lies, expected 1", lies)
	}
}

func TestFalseChallengeIsAnswered(t *testing.T) {
	f := newFixture(t, optimistic.Name, 2*ir.Second)
	f.send(time.Second)
	f.submitAsFirstMember(optimistic.RoleWatcher, optimistic.NewChallenge([]ir.Checkpoint{f.getFirstCheckpoint()}))
	f.waitForExecution(time.Second)
	if answers, lies := f.getCounter("answers"), f.getCounter("lies"); answers != 1 || lies != 0 {
		t.Errorf("%d answers and %d lies, expected 1 and 0", answers, lies)
	}
}

func TestSignersSignOnlyCertifiedCheckpointsOfTheirLedgers(t *testing.T) {
	for _, test := range []struct{ protocol, role string }{
		{committee.Name, committee.RoleAttestor}, {optimistic.Name, optimistic.RoleProposer}, {optimistic.Name, optimistic.RoleWatcher},
	} {
		f := newFixture(t, test.protocol, ir.Second)
		f.send(sendInterval)
		genuine := f.getFirstCheckpoint()
		certificate := f.sign(f.profile.Validators, f.profile.Validators.Epochs[0].Threshold, genuine.Hash(f.Registry.Network()))
		forged, foreign := genuine, genuine
		forged.Root[0]++
		foreign.Ledger = 3
		var host *agent.Host
		f.World.Start("requester", func(env actor.Environment) actor.Actor {
			host = agent.NewHost(env, agent.Config{Registry: f.Registry})
			return host
		})
		for _, request := range []agent.SignatureRequest{
			{Checkpoint: genuine}, {Checkpoint: forged}, {Checkpoint: forged, Certificate: certificate}, {Checkpoint: foreign, Certificate: certificate},
		} {
			request.Role, request.KeySet = test.role, f.profile.KeySets[test.role]
			isSigned := false
			f.World.Post("requester", func() { host.CollectSignatures(request, func(_ ir.Quorum, err *ir.Error) { isSigned = err == nil }) })
			if f.World.RunFor(2 * time.Second); isSigned != (request.Checkpoint == genuine) {
				t.Errorf("%s: signed is %t for %+v", test.role, isSigned, request.Checkpoint)
			}
		}
	}
}

func TestProposersDoNotScanTheOutboxOfALinkThatDelivers(t *testing.T) {
	// A page of a scan has over 8 KiB, and every other frame for a proposer is far smaller.
	const maxFrameSize = 4 << 10
	f := newFixture(t, optimistic.Name, 12*ir.Second)
	proposers, scanFrameCount := f.profile.KeySets[optimistic.RoleProposer].Members, 0
	f.World.Filter = func(_, to string, frame []byte) bool {
		if slices.Contains(proposers, to) && len(frame) > maxFrameSize {
			scanFrameCount++
		}
		return true
	}
	f.send(40 * time.Second)
	if executed := f.getOverview(destination).Totals.Executed; executed == 0 || scanFrameCount > 0 {
		t.Errorf("%d messages executed with %d pages of scans, expected no scan", executed, scanFrameCount)
	}
}
