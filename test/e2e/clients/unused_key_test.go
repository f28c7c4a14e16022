//go:build long

package clients_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestKeyedWritesSucceedAfterAPause(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	const batch = `{"source":"alpha","destination":"beta","ordered":true,"channel":"c","idempotency_key":"line-1","payload":"x"}
{"source":"alpha","destination":"beta","ordered":true,"channel":"c","idempotency_key":"line-2","payload":"y"}`
	message := client.Message{Destination: "beta", Channel: "d", Ordered: true, IdempotencyKey: "order-1"}
	call := client.Call{
		Application: "lending", IdempotencyKey: "loan-1",
		Input: []byte(`{"method":"borrow","ledger":"beta","collateral":300,"amount":200}`),
	}
	network.MustRun("call", "--ledger", "alpha", "--app", "lending", "--input", `{"method":"mint","account":"admin","amount":1000}`)

	network.MustRun("ledger", "pause", "alpha")
	if output := network.RunWithInput(batch, "send", "--batch", "-").Stdout; strings.Count(output, "fate unknown") != 2 {
		t.Errorf("the output of the batch is %q, expected two errors that ask for a repeat", output)
	}
	if _, err := sdk.Send(t.Context(), "alpha", message); ir.GetCode(err) != ir.CodePaused || !errors.Is(err, client.ErrEarlierWriteUnknown) {
		t.Errorf("Send returned %v, expected paused with ErrEarlierWriteUnknown", err)
	}
	if _, err := sdk.Call(t.Context(), "alpha", call); !errors.Is(err, client.ErrEarlierWriteUnknown) {
		t.Errorf("Call returned %v, expected ErrEarlierWriteUnknown", err)
	}

	network.MustRun("ledger", "resume", "alpha")
	for range 2 {
		testnet.RequireSubstrings(t, network.RunWithInput(batch, "send", "--batch", "-").Stdout, "alpha/beta/inbox/1", "alpha/beta/inbox/2")
		if id, err := sdk.Send(t.Context(), "alpha", message); err != nil || id.Sequence != 3 {
			t.Errorf("Send returned sequence %d and %v, expected sequence 3", id.Sequence, err)
		}
		if result, err := sdk.Call(t.Context(), "alpha", call); err != nil || len(result.Sent) != 1 || result.Sent[0].Sequence != 1 {
			t.Errorf("Call returned %v and %v, expected the message with sequence 1", result.Sent, err)
		}
	}
}
