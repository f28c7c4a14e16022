package registry_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// chainBuilder signs and applies one revision at a time.
type chainBuilder struct {
	t       testing.TB
	current *registry.Registry
	keys    signature.Keyring
}

func newChainBuilder(t testing.TB, clientCount int) *chainBuilder {
	description, err := topology.Parse([]byte(`
ledgers: [{name: a, replicas: 4}, {name: b, replicas: 4}, {name: c, replicas: 4}]
links: [{between: [a, b], protocol: committee}]`))
	if err != nil {
		t.Fatal(err)
	}
	for index := range clientCount {
		description.Clients = append(description.Clients, topology.Client{Name: fmt.Sprint("client-", index)})
	}
	built, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	return &chainBuilder{t: t, current: built.Registry, keys: built.OperatorKeys}
}

func (b *chainBuilder) revise(changes registry.Records) {
	signed, err := b.current.SignRevision("test", changes, b.keys)
	if err == nil {
		b.current, err = b.current.Apply(signed)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *chainBuilder) newKey() ir.PublicKey {
	return b.keys.Add(signature.NewPrivateKey([32]byte{byte(len(b.keys))}))
}

// buildMixedChain returns a registry after changes of every kind, of which revision 3 is a handover.
func buildMixedChain(t *testing.T) *chainBuilder {
	b := newChainBuilder(t, 2)
	link, keySet, ledger := b.current.Records().Links[0], b.current.Records().KeySets[0], b.current.Records().Ledgers[2]
	link.Removed, ledger.Paused = true, true
	keySet.Epochs = append(slices.Clip(keySet.Epochs), keySet.Epochs[0])
	b.revise(registry.Records{Links: []registry.Link{link}, PhaseChange: &registry.PhaseChange{Ledger: 3, Phase: registry.PhaseDraining}})
	b.revise(registry.Records{KeySets: []registry.KeySet{keySet}, Ledgers: []registry.Ledger{ledger}})
	b.revise(registry.Records{Operators: &registry.Epoch{Keys: []ir.PublicKey{b.newKey()}, Threshold: 1}})
	b.revise(registry.Records{Sequencer: &registry.Sequencer{Ledger: 2, Term: 1}, Applications: []registry.Application{{Name: "x"}}})
	b.revise(registry.Records{KeySets: []registry.KeySet{keySet}, Clients: []registry.Client{{Name: "late", Key: b.newKey()}}})
	b.revise(registry.Records{PhaseChange: &registry.PhaseChange{Ledger: 1, Phase: registry.PhaseRetired}})
	return b
}

func TestApplyAllGivesTheResultOfSingleRevisionsFromAnyStart(t *testing.T) {
	expected := buildMixedChain(t).current
	for split := range expected.Revisions() {
		start, err := expected.Genesis().ApplyAll(expected.Revisions()[:split])
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := start.ApplyAll(expected.Revisions()[split:]); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("from revision %d, the registry differs; the error is %v", split, err)
		}
	}
}

func TestApplyAllRefusesADamagedSignatureInAnyRevision(t *testing.T) {
	chain := buildMixedChain(t).current
	for index := range chain.Revisions() {
		revisions := slices.Clone(chain.Revisions())
		revisions[index] = slices.Clone(revisions[index])
		revisions[index][len(revisions[index])-40] ^= 1
		if _, err := chain.Genesis().ApplyAll(revisions); err == nil {
			t.Errorf("revision %d has a damaged signature, and is accepted", index+1)
		}
	}
}

func TestApplyAllRefusesAHandoverThatTheOperatorsHaveNotSigned(t *testing.T) {
	b := newChainBuilder(t, 0)
	genesis := b.current
	// Another manifest of the same network has the forger as its operator.
	records := *genesis.Records()
	records.Operators = &registry.Epoch{Keys: []ir.PublicKey{b.newKey()}, Threshold: 1}
	var err error
	if b.current, err = registry.New(&registry.Manifest{Version: registry.Version, Network: genesis.Network(), Records: records}); err != nil {
		t.Fatal(err)
	}
	b.revise(registry.Records{Operators: records.Operators})
	b.revise(registry.Records{})
	if _, err := genesis.ApplyAll(b.current.Revisions()); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("the error is %v, expected %s", err, ir.CodeUnauthorized)
	}
}

func BenchmarkApplyAll(b *testing.B) {
	const revisionCount = 1000
	chain := newChainBuilder(b, 1500)
	for index := range revisionCount {
		client := chain.current.Records().Clients[index]
		client.SetRole(registry.ClientReader)
		chain.revise(registry.Records{Clients: []registry.Client{client}})
	}
	for b.Loop() {
		if _, err := chain.current.Genesis().ApplyAll(chain.current.Revisions()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*revisionCount), "us/revision")
}
