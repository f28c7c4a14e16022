package optimistic_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/protocoltest"
	"github.com/fallowmere/hopgate/registry"
)

// heartbeatInterval is that of a link with the default window.
const heartbeatInterval = 2 * ir.Second

func changeProfile(change func(*registry.Profile)) step {
	return step{Run: func(link *protocoltest.Link) *ir.Error { change(link.Profile); return nil }}
}

var (
	activateRules   = changeProfile(func(profile *registry.Profile) { profile.To.RulesVersion = 3 })
	restoreSender   = changeProfile(func(profile *registry.Profile) { profile.From.Incarnation++ })
	restoreReceiver = changeProfile(func(profile *registry.Profile) { profile.To.Incarnation++ })
	revokeProposers = changeProfile(func(profile *registry.Profile) {
		keySet := profile.KeySets[optimistic.RoleProposer]
		keySet.Epochs = append(keySet.Epochs, registry.Epoch{Revoked: true})
	})
)

func sendHeartbeat(expected ir.Code) step {
	return protocoltest.Execute(optimistic.NewHeartbeat().Encode(newSigner(0)), expected)
}

// advanceWithHeartbeats advances the time by duration, with a heartbeat after each whole interval.
func advanceWithHeartbeats(duration, interval ir.Duration) step {
	return step{Run: func(link *protocoltest.Link) *ir.Error {
		for range duration / interval {
			if err := link.Run(advance(interval), sendHeartbeat("")); err != nil {
				return err
			}
		}
		return link.Run(advance(duration % interval))
	}}
}

func serve(duration ir.Duration) step { return advanceWithHeartbeats(duration, heartbeatInterval) }

func TestLinkStateUnderRulesV3(t *testing.T) {
	first, second, forged := newCheckpoint(5, 1), newCheckpoint(6, 1), newCheckpoint(5, 2)
	restored := newCheckpoint(ir.IncarnationSpan+1, 1)
	for name, steps := range map[string][]step{
		"a window without an outage has its exact length": {
			activateRules, claim(0, 0, "", first), serve(window - 1), deliver(first, ir.CodeWindowOpen), advance(1),
			deliver(first, ""),
		},
		"an outage counts as one heartbeat interval": {
			activateRules, claim(0, 0, "", first), advance(ir.Hour), deliver(first, ir.CodeWindowOpen),
			sendHeartbeat(""),
			serve(window - heartbeatInterval - 1), deliver(first, ir.CodeWindowOpen), advance(1), deliver(first, ""),
		},
		"an outage does not extend the window of a later claim": {
			activateRules, claim(0, 0, "", first), advance(ir.Hour), claim(0, 0, "", second), serve(window),
			deliver(first, ""), deliver(second, ""),
		},
		"a mature claim stays mature without heartbeats": {
			activateRules, claim(0, 0, "", first), serve(window), advance(ir.Hour), sendHeartbeat(ir.CodeDuplicateBatch),
			deliver(first, ""),
		},
		"a window ends although every heartbeat is late": {
			activateRules, claim(0, 0, "", first), advanceWithHeartbeats(30*window, ir.Minute), deliver(first, ""),
		},
		"heartbeats need rules version 3, an open window and a pause": {
			sendHeartbeat(ir.CodeMalformed), activateRules, sendHeartbeat(ir.CodeDuplicateBatch), claim(0, 0, "", first),
			sendHeartbeat(ir.CodeDuplicateBatch), advance(heartbeatInterval), sendHeartbeat(""),
			sendHeartbeat(ir.CodeDuplicateBatch),
		},
		"the activation keeps an open window": {
			claim(0, 0, "", first), advance(window / 2), activateRules, sendHeartbeat(""), serve(window/2 - 1),
			deliver(first, ir.CodeWindowOpen), advance(1), deliver(first, ""),
		},
		"a restore of the receiver restarts a window that had ended": {
			activateRules, claim(0, 0, "", first), serve(window), restoreReceiver, deliver(first, ir.CodeWindowOpen),
			sendHeartbeat(""), serve(window - 1), deliver(first, ir.CodeWindowOpen), advance(1), deliver(first, ""),
		},
		"a restore of the sender reinstates no proposer": {
			activateRules, claim(0, 0, "", forged), certify(first, ""), restoreSender,
			claim(0, 1, ir.CodeUnauthorized, restored), claim(1, 0, "", restored),
			claim(0, 1, ir.CodeUnauthorized, restored), unfreeze, claim(0, 1, "", newCheckpoint(restored.Height+1, 1)),
		},
		"a restore of the sender reinstates the proposers if none is left": {
			activateRules, claim(0, 0, "", forged), claim(1, 0, "", newCheckpoint(5, 3)), certify(first, ""),
			claim(1, 1, ir.CodeUnauthorized, second), restoreSender, claim(1, 1, "", restored),
		},
		"a restore of the sender removes no reinstated proposer": {
			activateRules, claim(0, 0, "", forged), certify(first, ""), unfreeze, restoreSender,
			claim(0, 1, "", restored),
		},
		"a revocation voids the claims": {
			activateRules, claim(0, 0, "", forged), serve(window), revokeProposers, deliver(forged, ir.CodeClaimMissing),
			claim(0, 0, ir.CodeUnauthorized, first), claim(0, 1, "", first), serve(window), deliver(first, ""),
		},
		"a revocation voids nothing before rules version 3": {
			claim(0, 0, "", first), advance(window), revokeProposers, deliver(first, ""),
		},
	} {
		if err := newLink().Run(steps...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// newClaimRange returns count checkpoints from firstHeight on.
func newClaimRange(firstHeight uint64, count int) (checkpoints []ir.Checkpoint) {
	for index := range uint64(count) {
		checkpoints = append(checkpoints, newCheckpoint(firstHeight+index, 1))
	}
	return checkpoints
}

func requireSteps(t *testing.T, link *protocoltest.Link, steps ...step) {
	t.Helper()
	if err := link.Run(steps...); err != nil {
		t.Fatal(err)
	}
}

func TestRevocationReleasesTheQuota(t *testing.T) {
	link, genuine := newLink(), newCheckpoint(5, 1)
	requireSteps(t, link, activateRules)
	for offset := uint64(0); offset < optimistic.MaxOpenClaims; offset += optimistic.MaxCheckpoints {
		requireSteps(t, link, claim(0, 0, "", newClaimRange(1<<30+offset, optimistic.MaxCheckpoints)...))
	}
	requireSteps(t, link, claim(0, 0, ir.CodeBacklogFull, genuine), revokeProposers, claim(0, 1, "", genuine))
	encoded, _ := link.Protocol.Query(&link.Link, optimistic.EncodeWatchQuery(0))
	if page, err := optimistic.DecodeWatchPage(encoded); err != nil || len(page.Claims) != 1 {
		t.Errorf("the log starts with %d claims and error %v, expected only the genuine one", len(page.Claims), err)
	}
}

func TestDeliveriesDeleteRevokedClaimsOfUnreachedHeights(t *testing.T) {
	link, genuine := newLink(), newClaimRange(1, 8)
	requireSteps(t, link, activateRules, claim(0, 0, "", newClaimRange(1<<30, optimistic.MaxCheckpoints)...),
		revokeProposers, claim(0, 1, "", genuine...), serve(window))
	for _, checkpoint := range genuine {
		requireSteps(t, link, deliver(checkpoint, ""))
	}
	if len(link.Entries) != 2 {
		t.Errorf("%d stored entries, expected the link's record and the last log entry", len(link.Entries))
	}
}

func queryStatus(t *testing.T, link *protocol.Link, checkpoint ir.Checkpoint) optimistic.Status {
	t.Helper()
	encoded, refusal := optimistic.Protocol{}.Query(link, optimistic.EncodeStatusQuery([]ir.Checkpoint{checkpoint}))
	response, err := optimistic.DecodeStatusResponse(encoded, 2, 1)
	if refusal != nil || err != nil {
		t.Fatal(refusal, err)
	}
	return response.Claims[0]
}

func TestStatusOfAClaimWithTheGreatestTimeDecodes(t *testing.T) {
	link, checkpoint := newLink(), newCheckpoint(5, 1)
	checkpoint.Time = ir.MaxTime
	requireSteps(t, link, claim(0, 0, "", checkpoint))
	if status := queryStatus(t, &link.Link, checkpoint); status.MaturesAt != ir.MaxTime {
		t.Errorf("status %+v, expected the maturity %d", status, ir.MaxTime)
	}
}
