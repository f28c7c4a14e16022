//go:build long

package diagnosis_test

import (
	"bytes"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func countLoggedForgeries(network *testnet.Network) (count uint64) {
	for _, refusal := range testnet.RunJSON[client.Refusal](network, "refusals", "--ledger", "hub") {
		if refusal.Code == ir.CodeInvalidSignature {
			count += refusal.Count
		}
	}
	return count
}

// A leader records its counts once per second, so the number that a handover loses depends on its time.
func TestKnownIssueHandoverDropsRefusalCounts(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	network.MustRun("bench", "--rate", "100", "--duration", "5s")
	var output bytes.Buffer
	storm := network.NewCommand(t.Context(), "chaos", "storm", "--ledger", "hub", "--rate", "3000", "--duration", "12s")
	storm.Stdout, storm.Stderr = &output, &output
	network.RequireNoError(storm.Start())
	testnet.WaitUntil(t, "hub has logged a forgery", func() bool { return countLoggedForgeries(network) > 0 })
	network.MustRun("restart", "--rolling", network.WaitForLeader("hub"))
	err := storm.Wait()
	match := regexp.MustCompile(`(\d+) invalid_signature`).FindStringSubmatch(output.String())
	if err != nil || match == nil {
		t.Fatalf("the storm ended with %v, expected a count of invalid_signature:\n%s", err, &output)
	}
	refusedCount, err := strconv.ParseUint(match[1], 10, 64)
	network.RequireNoError(err)
	time.Sleep(5 * time.Second) // No condition shows that the leader has no further counts to record.
	loggedCount := countLoggedForgeries(network)
	t.Logf("hub refused %d forgeries and logged %d", refusedCount, loggedCount)
	knownissue.ExpectRace(t, loggedCount < refusedCount, "refused forgeries are missing from the log after a handover")
}
