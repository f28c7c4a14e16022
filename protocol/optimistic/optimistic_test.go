package optimistic_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/protocoltest"
)

type step = protocoltest.Step

const (
	window = 10 * ir.Minute
	// startTime is at or after the time of every result of newCheckpoint.
	startTime ir.Time = 1 << 50
)

var deliver, advance, unfreeze = protocoltest.Deliver, protocoltest.Advance, protocoltest.Unfreeze()

func newCheckpoint(height uint64, root byte) ir.Checkpoint {
	return ir.Checkpoint{Ledger: protocoltest.Sender, Height: height, Time: ir.Time(height), Root: ir.Hash{root}}
}

func newLink() *protocoltest.Link {
	link := protocoltest.NewLink(optimistic.Protocol{})
	link.Now = startTime
	return link
}

func newSigner(memberIndex int) ir.Quorum {
	return ir.Quorum{Epoch: 1, Signers: 1 << memberIndex, Signatures: make([]ir.Signature, 1)}
}

func claim(proposerIndex int, generation uint64, expected ir.Code, checkpoints ...ir.Checkpoint) step {
	return protocoltest.Execute(optimistic.NewClaim(generation, checkpoints).Encode(newSigner(proposerIndex)), expected)
}

func challenge(checkpoint ir.Checkpoint, expected ir.Code) step {
	return protocoltest.Execute(optimistic.NewChallenge([]ir.Checkpoint{checkpoint}).Encode(newSigner(2)), expected)
}

func certify(checkpoint ir.Checkpoint, expected ir.Code) step {
	return protocoltest.Execute(optimistic.EncodeCertificate(checkpoint, ir.Quorum{}), expected)
}

func TestLinkState(t *testing.T) {
	first, second, forged, foreign := newCheckpoint(5, 1), newCheckpoint(6, 1), newCheckpoint(5, 2), newCheckpoint(5, 1)
	foreign.Ledger++
	future := first
	future.Time = startTime + 5000
	for _, test := range []struct {
		name        string
		steps       []step
		reportCount int
		isBlocked   bool
	}{
		{name: "the window also counts from a later checkpoint time", steps: []step{
			claim(0, 0, "", future), advance(window + 4999), deliver(future, ir.CodeWindowOpen), advance(1), deliver(future, ""),
		}},
		{name: "window", steps: []step{
			deliver(first, ir.CodeClaimMissing), claim(0, 0, "", first), advance(window - 1), deliver(first, ir.CodeWindowOpen), advance(1),
			deliver(forged, ir.CodeClaimMissing), deliver(first, ""), deliver(first, ""), claim(0, 0, ir.CodeDuplicateBatch, first, forged),
		}},
		{name: "overlapping windows, which a repeat does not restart", steps: []step{
			claim(0, 0, "", first), advance(100), claim(1, 0, "", first, second), advance(window - 100),
			deliver(first, ""), deliver(second, ir.CodeWindowOpen), advance(100), deliver(second, ""), deliver(first, ir.CodeClaimMissing),
		}},
		{name: "a challenge voids the claim", reportCount: 1, steps: []step{
			challenge(forged, ir.CodeDuplicateBatch), claim(0, 0, "", forged), challenge(forged, ""), challenge(forged, ir.CodeDuplicateBatch),
			claim(1, 0, ir.CodeDuplicateBatch, forged), advance(window), deliver(forged, ir.CodeClaimChallenged),
		}},
		{name: "an answer is final and keeps the window", reportCount: 1, steps: []step{
			claim(0, 0, "", first), certify(first, ir.CodeDuplicateBatch), challenge(first, ""), certify(first, ""), challenge(first, ir.CodeDuplicateBatch),
			deliver(first, ir.CodeWindowOpen), advance(window), deliver(first, ""),
		}},
		{name: "a false claim does not block the true one", steps: []step{
			claim(0, 0, "", forged), claim(1, 0, "", first), advance(window), deliver(first, ""), deliver(forged, ir.CodeClaimMissing),
		}},
		{name: "a lie removes the proposer and voids its claims", reportCount: 1, steps: []step{
			claim(0, 0, "", forged, first, second), certify(first, ""), certify(first, ir.CodeDuplicateBatch), advance(window),
			deliver(forged, ir.CodeClaimMissing), deliver(first, ir.CodeClaimMissing), claim(0, 1, ir.CodeUnauthorized, first),
			claim(1, 0, "", first), deliver(first, ir.CodeWindowOpen), advance(window), deliver(first, ""),
		}},
		{name: "unfreeze reinstates the proposer but not its old transactions", reportCount: 1, steps: []step{
			claim(0, 0, "", forged, second), certify(first, ""), unfreeze, claim(0, 0, ir.CodeUnauthorized, forged, second),
			claim(0, 1, "", first), advance(window), deliver(first, ""), deliver(second, ir.CodeClaimMissing),
		}},
		{name: "unfreeze ends the block by a delivery at a huge height, and revives no passed claim", steps: []step{
			claim(0, 0, "", forged, newCheckpoint(1<<50, 1)), advance(window), deliver(newCheckpoint(1<<50, 1), ""), claim(0, 0, ir.CodeDuplicateBatch, first),
			unfreeze, deliver(forged, ir.CodeClaimMissing), claim(0, 0, "", first, second), deliver(first, ir.CodeWindowOpen), advance(window),
			deliver(forged, ir.CodeClaimMissing), deliver(first, ""), deliver(second, ""), claim(0, 0, ir.CodeDuplicateBatch, first),
		}},
		{name: "unfreeze keeps the windows of undelivered claims", steps: []step{
			claim(0, 0, "", first, second), advance(window), deliver(first, ""), unfreeze, deliver(first, ""), deliver(second, ""),
		}},
		{name: "both proposers lie", reportCount: 2, isBlocked: true, steps: []step{
			claim(0, 0, "", forged), claim(1, 0, "", newCheckpoint(5, 3)), certify(first, ""),
		}},
		{name: "invalid transactions", steps: []step{
			claim(0, 0, ir.CodeWrongEndpoint, foreign), claim(0, 0, ir.CodeMalformed, slices.Repeat([]ir.Checkpoint{first}, optimistic.MaxCheckpoints+1)...),
			protocoltest.Execute([]byte{1, 9}, ir.CodeMalformed), protocoltest.Execute(nil, ir.CodeMalformed),
		}},
	} {
		link := newLink()
		if err := link.Run(test.steps...); err != nil {
			t.Errorf("%s: %v", test.name, err)
		}
		if status := link.Protocol.GetStatus(&link.Link); (status.Blocked != "") != test.isBlocked || len(link.Reports) != test.reportCount {
			t.Errorf("%s: status %+v with reports %v", test.name, status, link.Reports)
		}
	}
}

func TestDeliveriesPruneTheStore(t *testing.T) {
	link := newLink()
	for height := uint64(1); height <= 640; height++ {
		genuine := newCheckpoint(height, 1)
		if err := link.Run(claim(0, 0, "", genuine), claim(1, 0, "", newCheckpoint(height, 2)), advance(window), deliver(genuine, "")); err != nil {
			t.Fatal(err)
		}
	}
	// The link's record and the last two log entries remain.
	if len(link.Entries) != 3 {
		t.Errorf("%d stored entries, expected 3", len(link.Entries))
	}
}

func TestLogListsEveryClaimOnceInPages(t *testing.T) {
	link := newLink()
	var expected, listed []ir.Checkpoint
	for height := uint64(1200); height > 0; height-- {
		expected = append(expected, newCheckpoint(height, 1))
		if err := link.Run(claim(0, 0, "", expected[max(len(expected)-2, 0):]...)); err != nil {
			t.Fatal(err)
		}
	}
	pageCount := 0
	for page := (optimistic.LogPage{End: 1}); page.Next < page.End; pageCount++ {
		encoded, refusal := link.Protocol.Query(&link.Link, optimistic.EncodeLogQuery(page.Next))
		var err error
		if page, err = optimistic.DecodeLogPage(encoded); refusal != nil || err != nil {
			t.Fatal(refusal, err)
		}
		listed = append(listed, page.Claims...)
	}
	if !slices.Equal(listed, expected) || pageCount != 3 {
		t.Errorf("%d claims in %d pages, expected %d in 3", len(listed), pageCount, len(expected))
	}
}

func TestSignedTransactionBindsNetworkLinkAndRole(t *testing.T) {
	link, checkpoints := newLink(), []ir.Checkpoint{newCheckpoint(1, 1)}
	for role, unsigned := range map[string]optimistic.Unsigned{
		optimistic.RoleProposer: optimistic.NewClaim(0, checkpoints), optimistic.RoleWatcher: optimistic.NewChallenge(checkpoints),
	} {
		transaction, err := link.Protocol.DecodeTransaction(link.Network, link.Profile, unsigned.Encode(newSigner(0)))
		if err != nil {
			t.Fatal(err)
		}
		attestation := transaction.Attestations()[0]
		if attestation.KeySet.Name != role || attestation.KeySet.Epochs[0].Threshold != 1 || attestation.Digest != unsigned.Hash(link.Network, 2) ||
			attestation.Digest == unsigned.Hash(link.Network, 3) || attestation.Digest == unsigned.Hash(ir.Hash{2}, 2) {
			t.Errorf("%s: unexpected attestation %+v", role, attestation)
		}
	}
	if threshold := link.Profile.KeySets[optimistic.RoleWatcher].Epochs[0].Threshold; threshold != 2 {
		t.Errorf("the registry's watcher threshold changed to %d", threshold)
	}
}

func TestAcceptedClockStepShortensNoWindow(t *testing.T) {
	for _, size := range []ir.Duration{4 * ir.Second, 48 * ir.Hour} {
		link, before, after := newLink(), newCheckpoint(5, 1), newCheckpoint(6, 1)
		beforeErr := link.Run(claim(0, 0, "", before), advance(ir.Minute+size))
		link.ClockSteps.Total, link.ClockSteps.LastAt = size, link.Now
		afterErr := link.Run(
			claim(0, 0, "", after),
			advance(window-ir.Minute-1), deliver(before, ir.CodeWindowOpen), advance(1), deliver(before, ""),
			advance(ir.Minute-1), deliver(after, ir.CodeWindowOpen), advance(1), deliver(after, ""),
		)
		if beforeErr != nil || afterErr != nil {
			t.Errorf("step of %s: error %v before it and %v after it", size.Std(), beforeErr, afterErr)
		}
	}
}
