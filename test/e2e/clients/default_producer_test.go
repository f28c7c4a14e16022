//go:build long

package clients_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// The load of test/promises sets ContinueAfterRefusal, so this test covers the default.
func TestDefaultProducerSkipsNoRefusedMessageAcrossALeaderChange(t *testing.T) {
	const roundCount, messagesPerRound = 4, 1500
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50, limits: {backlog_bytes: 1048576}}
  - {name: b, replicas: 4, finality_delay_ms: 200}
links: [{between: [a, b], protocol: light_client}]`})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	producer, err := sdk.NewProducer("a")
	network.RequireNoError(err)
	var savedCount, refusalCount, skipCount uint64
	for round := range roundCount {
		firstSequence := savedCount + 1
		for index := range uint64(messagesPerRound) {
			if round == 1 && index == 50 {
				network.KillProcesses(network.WaitForLeader("a"))
			}
			recordResult := func(id ir.MessageID, err error) {
				if err != nil {
					refusalCount++
				} else if savedCount++; id.Sequence != firstSequence+index {
					skipCount++
				}
			}
			payload := strconv.AppendUint(make([]byte, 32<<10), firstSequence+index, 10)
			message := client.Message{Destination: "b", Ordered: true, Payload: payload}
			if err := producer.Send(t.Context(), message, recordResult); ir.GetCode(err) != ir.CodeBacklogFull {
				network.RequireNoError(err)
			}
			time.Sleep(time.Millisecond) // Settlements free the backlog during the round.
		}
		network.RequireNoError(producer.Flush(t.Context()))
		testnet.WaitUntil(t, "a has no backlog", func() bool {
			return len(testnet.RunJSON[client.Status](network, "messages", "--ledger", "a")) == 0
		})
	}
	if skipCount > 0 || refusalCount == 0 || savedCount < roundCount {
		t.Errorf("%d of %d saved messages passed one of %d refused ones, expected none, with saves and refusals",
			skipCount, savedCount, refusalCount)
	}
}
