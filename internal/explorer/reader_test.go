package explorer

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// Each message is decided in a block of its own, so both refreshes need more than minScannedBlocks records.
func TestExecutionsAreCompleteAcrossScanRanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network, err := client.Open(string(testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`}).Directory), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	var log executionLog
	var sentIDs []string
	for range 2 {
		for range minScannedBlocks + 4 {
			id, err := network.Send(t.Context(), "A", client.Message{Destination: "B"})
			if err == nil {
				_, err = network.WaitForOutcome(t.Context(), id, nil)
			}
			if err != nil {
				t.Fatal(err)
			}
			sentIDs = append(sentIDs, network.FormatMessageID(id))
		}
		log, err = ledgerReader{network: network, name: "B"}.fetchExecutions(t.Context(), log)
		var actual []string
		for _, entry := range log.Entries {
			actual = append(actual, entry.ID)
		}
		if expected := keepLast(sentIDs, maxListedMessages); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("the executions are %v with the error %v, expected %v", actual, err, expected)
		}
	}
}
