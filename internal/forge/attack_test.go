package forge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// destination is a gateway that applies one block per transaction.
type destination struct {
	*gateway.Gateway
	network *forgetest.Network
	block   statemachine.Block
}

func openDestination(n *forgetest.Network, ledger ir.LedgerID, start ir.Time) *destination {
	machine, err := gateway.Open(gateway.Config{
		Ledger: ledger, Genesis: n.Registry.Genesis(), Protocols: standard.NewSet(), Applications: []app.Application{inbox.Application{}},
		Signatures: signature.NewVerifier(signature.DefaultCacheSize),
	}, storage.NewMemoryStore())
	n.Check(err)
	machine.ResetAdmission(nil)
	d := &destination{machine, n, statemachine.Block{Time: start}}
	for _, revision := range n.Registry.Revisions() {
		d.submitValid(&ir.RevisionTransaction{Revision: revision})
	}
	return d
}

// submit returns the refusal at admission, if there is one.
func (d *destination) submit(transaction ir.Transaction) *ir.Error {
	d.block.Height, d.block.Time = d.block.Height+1, d.block.Time.Add(ir.Second)
	admission := d.Admit(transaction.Encode(), d.block.Time)
	if d.block.Transactions = nil; admission.Include != nil {
		d.block.Transactions = [][]byte{admission.Include}
	}
	d.Apply(d.block, d.Prepare(d.block)[0])
	return admission.Err
}

// submitValid ends the test unless transaction is admitted or is a batch that the link has passed.
func (d *destination) submitValid(transaction ir.Transaction) {
	if refusal := d.submit(transaction); refusal != nil && refusal.Code != ir.CodeDuplicateBatch {
		d.network.Check(refusal)
	}
}

func (d *destination) countExecutions(id ir.MessageID) (count int) {
	response, refusal := d.QueryApplication(inbox.Name, inbox.EncodeRead(0, 100))
	if refusal != nil {
		d.network.Check(refusal)
	}
	page, err := inbox.DecodePage(response)
	d.network.Check(err)
	for _, entry := range page.Entries {
		if string(entry.Message.Payload) != "hello" {
			d.network.Check(fmt.Errorf("the forged payload %q was executed", entry.Message.Payload))
		}
		if entry.Message.ID.Sequence == id.Sequence {
			count++
		}
	}
	return count
}

// FULL-CHAIN and AT-MOST-ONCE, with a light client and a committee on the last link.
func TestGatewayRefusesAttacksAndExecutesTheGenuineMessageOnce(t *testing.T) {
	for _, hopCount := range []int{2, 4} {
		for _, attack := range forge.ListAttacks() {
			name := fmt.Sprintf("%s/%d_hops", attack.Name, hopCount)
			t.Run(name+"/linked", func(t *testing.T) { checkAttack(t, forgetest.NewWithRulesV4(t), attack, hopCount) })
			if !attack.NeedsLinks {
				t.Run(name+"/unlinked", func(t *testing.T) { checkAttack(t, forgetest.New(t), attack, hopCount) })
			}
		}
	}
}

func checkAttack(t *testing.T, n *forgetest.Network, attack forge.Attack, hopCount int) {
	message := forgetest.NewMessage(hopCount)
	n.Rotate(0, "b-validator", "d-attestor")
	material, id := n.NewMaterial(message), message.Header.ID
	d := openDestination(n, id.Destination, material.Genuine.Checkpoint.Time)
	if attack.IsReplay {
		d.submitValid(material.Genuine)
		material.Position = forge.Position{Sequence: 2, Height: 400, Time: d.block.Time}
	}
	forged, err := n.BuildAttack(attack, material)
	if hopCount < ir.MaxHops && errors.Is(err, forge.ErrNotApplicable) {
		return
	}
	n.Check(err)
	refusal, logged := d.submit(forged), d.ListRefusals(0, 10)
	if attack.Code != ir.CodeDuplicateBatch { // relayers repeat batches routinely, so that is not logged
		if len(logged) != 1 {
			t.Fatalf("the refusal log has %v; the admission gave %v", logged, refusal)
		}
		refusal = &logged[0].Err
	}
	if refusal == nil || refusal.Code != attack.Code || !attack.IsReplay && d.countExecutions(id) > 0 {
		t.Fatalf("got refusal %v and %d executions, expected %s", refusal, d.countExecutions(id), attack.Code)
	}
	// If the forged batch used up its sequence, the second attempt brings the message.
	d.submitValid(material.Genuine)
	d.submitValid(material.Other)
	if count := d.countExecutions(id); count != 1 {
		t.Fatalf("the genuine message was executed %d times", count)
	}
	proof, refusal := d.BuildProof(id)
	if refusal != nil {
		t.Fatal(refusal)
	}
	proof.Revisions = n.Registry.Revisions()
	proof.Certificate, err = n.Certify(id.Destination, proof.GetStatement())
	n.Check(err)
	if report, err := verifier.VerifyProof(n.Registry.Genesis(), standard.NewSet(), proof); err != nil || len(report.Hops) != hopCount {
		t.Fatalf("the gateway's proof gives %v, %v", report, err)
	}
}

func TestEvidenceIsValidOnEveryLinkOfTheDemoTopology(t *testing.T) {
	preset, err := topology.GetPreset("demo")
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(preset, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{inbox.Name}})
	if err != nil {
		t.Fatal(err)
	}
	keyring := signature.Keyring{}
	for _, keys := range network.ProcessKeys {
		maps.Copy(keyring, keys)
	}
	checker := verifier.Verifier{Registry: network.Registry, Protocols: standard.NewSet(), Signatures: signature.NewVerifier(0)}
	for _, link := range network.Registry.Records().Links {
		checkpoint := ir.Checkpoint{Ledger: link.Between[0], Height: 1, Time: 1, Root: ir.Hash{1}}
		evidence, err := forge.Forge{Registry: network.Registry, Keyring: keyring}.SignCheckpoint(link.ID, checkpoint)
		batch := checker.NewBatch(1)
		result := batch.AddEvidence(link.ID, checkpoint, evidence)
		if batch.Verify(); err != nil || result.Err != nil {
			t.Errorf("link %d: signing gives %v and checking %v", link.ID, err, result.Err)
		}
		if _, err := (forge.Forge{Registry: network.Registry, Keyring: signature.Keyring{}}).SignCheckpoint(link.ID, checkpoint); ir.GetCode(err) != ir.CodeUnauthorized {
			t.Errorf("link %d: signing without keys gives %v", link.ID, err)
		}
	}
}
