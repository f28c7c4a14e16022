//go:build long

package recovery_test

import (
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestClientKeepsItsKeysAndProducerAcrossTheActivationOfScopesAndARestore(t *testing.T) {
	t.Parallel()
	n := testnet.StartWithRules(t, testnet.Options{Topology: `
ledgers: [{name: beta, replicas: 4, finality_delay_ms: 50}, {name: alpha, replicas: 4, finality_delay_ms: 50}]
links: [{between: [alpha, beta], protocol: light_client}]`}, 3)
	sdk, err := client.Open(string(n.Directory), client.Options{})
	n.RequireNoError(err)
	defer sdk.Close()
	generateKey := func() string {
		key, err := sdk.NewIdempotencyKey(t.Context(), "alpha")
		n.RequireNoError(err)
		return key
	}
	expectSend := func(key string, expectedSequence uint64, expectedCode ir.Code) {
		t.Helper()
		id, err := sdk.Send(t.Context(), "alpha", client.Message{Destination: "beta", IdempotencyKey: key})
		if id.Sequence != expectedSequence || (err == nil) != (expectedCode == "") || err != nil && ir.GetCode(err) != expectedCode {
			t.Fatalf("the send with the key %q returned %v and %v, expected the sequence %d and the code %q",
				key, id, err, expectedSequence, expectedCode)
		}
	}
	replicas := []string{"alpha-r1", "alpha-r2", "alpha-r3", "alpha-r4"}
	for _, name := range replicas {
		n.MustRun("chaos", "snapshot", name)
	}
	lostKey := generateKey()
	expectSend(lostKey, 1, "")
	expectSend("", 2, "")
	n.MustRun("registry", "activate-rules")
	expectSend(lostKey, 1, "")
	expectSend("", 3, "")

	n.MustRun("down", "alpha")
	for _, name := range replicas {
		n.MustRun("chaos", "rollback", name)
	}
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up")
	expectSend(generateKey(), ir.IncarnationSpan+1, "")
	n.MustRun("ledger", "reconcile", "alpha", "--keys", "--all")
	expectSend(lostKey, 0, ir.CodeRolledBack)
	expectSend("", 0, ir.CodeRolledBack)
	expectSend("", ir.IncarnationSpan+2, "")
}
