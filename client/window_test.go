package client

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// A letter of steps pushes a transaction with a message of that channel; an upper-case one precedes the confirmation of
// rules version 3. "-" refuses the oldest message with paused, "s" for a link's share, and "+" saves it.
func TestOnlyAnUnacknowledgedFenceExcludesAMessage(t *testing.T) {
	results := map[rune]*ir.Error{
		'+': nil, '-': ir.Errorf(ir.CodePaused, "paused"), 's': ir.Errorf(ir.CodeRateLimited, ir.LinkSharePrefix+"full"),
	}
	for _, test := range []struct {
		name, steps string
		expected    bool
	}{
		{"in flight behind the refusal", "aa-", true},
		{"behind the refusal and a saved message", "aa+a-", true},
		{"behind a second fence", "a-aa-", true},
		{"behind a saved message", "aa+", false},
		{"behind another channel's refusal", "ba-", false},
		{"refusal before rules version 3", "Aa-", false},
		{"acknowledges the refusal in an empty window", "a-a", false},
		{"acknowledges the refusal", "ab-a", false},
		{"acknowledges the fence, but not its second refusal", "aa-a-", false},
		{"acknowledges a fence that may cover all channels", "ba-a-", false},
		{"acknowledges the fence of an unordered message", "uasas", false},
	} {
		var w window
		var last *transaction
		for _, step := range test.steps {
			if err, isResult := results[step]; isResult {
				w.transactions[0].results = []ir.OperationResult{{Err: err}}
				w.popAnswered()
				continue
			}
			last = &transaction{hasRulesV3: step != 'A'}
			last.Operations = []ir.Operation{&ir.Send{Channel: map[rune]string{'b': "b"}[step], Ordered: step != 'u'}}
			w.push(last)
		}
		if w.markFencedOperations(); last.isFenced[0] != test.expected {
			t.Errorf("%s: isFenced is %t, expected %t", test.name, last.isFenced[0], test.expected)
		}
	}
}

func TestRulesVersionNeedsTheRevisionOfTheLedger(t *testing.T) {
	network, err := topology.Build(&topology.Topology{Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}}},
		topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{"inbox"}})
	if err != nil {
		t.Fatal(err)
	}
	signed, err := network.Registry.SignRevision("test", registry.Records{}, network.OperatorKeys)
	if err != nil {
		t.Fatal(err)
	}
	current, err := network.Registry.Apply(signed)
	if err != nil {
		t.Fatal(err)
	}
	for revision, expected := range []bool{false, true, true} {
		p := &Producer{client: &Client{}, ledger: current.GetLedgerByName("A").ID}
		p.client.registry.Store(current)
		if p.recordLedgerRevision(uint64(revision)); p.hasRulesV3 != expected {
			t.Errorf("hasRulesV3 is %t after a heartbeat with revision %d, expected %t", p.hasRulesV3, revision, expected)
		}
	}
}
