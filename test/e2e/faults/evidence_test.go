package faults_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// faultTopology is a line with all three protocols and short delays. The ledger b is its hub.
const faultTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50}
  - {name: b, replicas: 4, finality_delay_ms: 50}
  - {name: c, replicas: 4, finality_delay_ms: 50}
  - {name: d, replicas: 4, finality_delay_ms: 50}
  - {name: e, replicas: 4, finality_delay_ms: 50}
links:
  - {between: [a, b], protocol: committee}
  - {between: [b, c], protocol: light_client}
  - {between: [c, d], protocol: committee}
  - {between: [b, e], protocol: optimistic, challenge_window_ms: 500}
signers:
  attestor: {size: 4, threshold: 3}
`

func countInboxEntries(network *testnet.Network, ledger, id string) (entryCount int) {
	for _, entry := range testnet.RunJSON[client.InboxEntry](network, "inbox", "--ledger", ledger) {
		if entry.ID == id {
			entryCount++
		}
	}
	return entryCount
}

// expectRefusedAttacks checks through `refusals` and `inbox` what `chaos forge` reports.
func expectRefusedAttacks(t *testing.T, network *testnet.Network, expectedCount int, flags ...string) {
	t.Helper()
	results := testnet.RunJSON[chaos.AttackResult](network, append([]string{"chaos", "forge"}, flags...)...)
	if len(results) != expectedCount {
		t.Fatalf("%d attacks ran, expected %d", len(results), expectedCount)
	}
	logs, executionCounts := map[string][]client.Refusal{}, map[string]int{}
	for _, result := range results {
		if result.Refusal == nil {
			t.Errorf("%s was skipped: %s", result.Attack, result.Skipped)
			continue
		}
		destination := result.Path[len(result.Path)-1]
		if logs[destination] == nil {
			logs[destination] = testnet.RunJSON[client.Refusal](network, "refusals", "--ledger", destination)
			executionCounts[result.ID] = countInboxEntries(network, destination, result.ID)
		}
		attack, _ := forge.FindAttack(result.Attack)
		if !slices.ContainsFunc(logs[destination], func(entry client.Refusal) bool {
			return entry.Index == result.Refusal.Index && entry.Code == attack.Code
		}) {
			t.Errorf("%s: %s has no refusal %d with code %s", result.Attack, destination, result.Refusal.Index, attack.Code)
		}
		if executionCounts[result.ID] != 1 {
			t.Errorf("%s: %s executed %d times, expected once", result.Attack, result.ID, executionCounts[result.ID])
		}
	}
}

func TestForgedEvidenceIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: faultTopology})
	t.Run("a cursor beyond the outbox", func(t *testing.T) { expectLinksRecoverFromStolenKeys(t, network) })

	// The attack inactive_profile needs a revoked epoch.
	network.MustRun("profile", "revoke", "--link", "c,d")

	t.Run("every attack", func(t *testing.T) { expectRefusedAttacks(t, network, len(forge.ListAttacks()), "--attack", "all") })

	t.Run("a light client link does not freeze", func(t *testing.T) {
		expectRefusedAttacks(t, network, 3, "--attack", "cross_execution_splice,forged_history,concurrent_replay", "--path", "a,b,c")
	})

	t.Run("false claims", func(t *testing.T) {
		// The second claim needs the proposer that the first one removed.
		for range 2 {
			result := testnet.RunJSON[chaos.ClaimResult](network, "chaos", "false-claim", "--from", "e", "--to", "b")[0]
			if !slices.ContainsFunc(testnet.RunJSON[client.Refusal](network, "refusals", "--ledger", "b"), func(entry client.Refusal) bool {
				return entry.Index >= result.Challenge.Index && entry.Code == ir.CodeClaimChallenged && strings.Contains(entry.Detail, result.Proposer+" is removed")
			}) {
				t.Errorf("b did not log the removal of %s", result.Proposer)
			}
			if countInboxEntries(network, "b", result.ID) != 0 {
				t.Errorf("the fabricated message %s executed", result.ID)
			}
		}
	})

	t.Run("storm", func(t *testing.T) {
		background := startBench(t, network, "6s")
		runStorm := func() chaos.StormResult {
			return testnet.RunJSON[chaos.StormResult](network, "chaos", "storm", "--rate", "1000", "--duration", "3s")[0]
		}
		result := runStorm()
		if !slices.Equal(result.Ledgers, []string{"b"}) || result.SameLink == 0 || result.OtherLink == 0 || result.Forged == 0 ||
			result.Refusals[ir.CodeDuplicateBatch] == 0 {
			t.Errorf("the storm gave %+v", result)
		}
		background.expectCleanRun(t)
		// A forgery reaches the signature check only with the link's next sequence, which the load can take first.
		testnet.WaitUntil(t, "a forgery is refused for its signature", func() bool {
			return result.Refusals[ir.CodeInvalidSignature] > 0 || runStorm().Refusals[ir.CodeInvalidSignature] > 0
		})
	})

	t.Run("foreign credentials", func(t *testing.T) { expectForeignCertificateRefused(t, network) })
	t.Run("client authority", func(t *testing.T) { expectClientConfined(t, network) })

	if report := testnet.RunJSON[audit.Report](network, "audit")[0]; report.GetVerdict() != audit.VerdictClean || report.Failed > 0 {
		t.Error(report.FormatText())
	}
}
