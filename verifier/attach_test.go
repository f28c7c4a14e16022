package verifier_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestProofHoldsOnlyTheEntriesThatItNeeds(t *testing.T) {
	rotate := func(names ...string) func(*forgetest.Network) {
		return func(n *forgetest.Network) { n.Rotate(forgetest.Deadline, names...) }
	}
	for _, test := range []struct {
		name                     string
		revisionCount, maxGrowth int
		revise                   func(*forgetest.Network)
	}{
		{"clients", 200, 180, func(n *forgetest.Network) {
			n.Revise(n.NewClient(fmt.Sprint("customer-", n.Registry.Revision())))
		}},
		{"rotations of another key set", 100, 250, rotate("a-validator")},
		{"rotation of a key set of the path", 1, 450, rotate("b-validator")},
		{"rotations of a key set of the path", 100, 700, rotate("b-validator")},
		{"rotations of every key set of the path", 10, 2600,
			rotate("a-attestor", "b-validator", "c-proposer", "c-watcher", "d-attestor", "e-validator")},
		{"handovers", 3, 850, func(n *forgetest.Network) { n.Revise(n.NewHandover()) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			n := forgetest.New(t)
			prove := func() *ir.Proof { return n.Prove(n.Send(forgetest.NewMessage(4)), ir.VerdictExecuted, 0) }
			initialSize := len(prove().Encode())
			for range test.revisionCount {
				test.revise(n)
			}
			proof := prove()
			encoded := proof.Encode()
			_, err := verifyBinary(n.Registry.Genesis(), encoded)
			n.Check(err)
			proof.Version, proof.Revisions = 1, n.Registry.Revisions()
			t.Logf("%d B at revision 0, %d B at revision %d, %d B in format version 1",
				initialSize, len(encoded), test.revisionCount, len(proof.Encode()))
			if len(encoded) > initialSize+test.maxGrowth {
				t.Errorf("the proof grew by more than %d B", test.maxGrowth)
			}
			for _, name := range []string{"customer-", "a-validator"} {
				if bytes.Contains(encoded, []byte(name)) {
					t.Errorf("the proof contains %q", name)
				}
			}
		})
	}
}

// reviseAtRandom applies one revision that may invalidate a hop.
func reviseAtRandom(n *forgetest.Network, random *rand.Rand) {
	all := n.Registry.Records()
	switch random.IntN(12) {
	case 0:
		link := all.Links[random.IntN(len(all.Links))]
		link.Removed = true
		n.Revise(registry.Records{Links: []registry.Link{link}})
	case 1, 2:
		policy := ir.Policy{MaxHops: uint8(random.IntN(ir.MaxHops))}
		n.Revise(registry.Records{Applications: []registry.Application{{Name: "inbox", Policy: policy}}})
	case 3, 4:
		n.Revise(n.NewHandover())
	default:
		validUntil := []ir.Time{0, forgetest.Start, forgetest.Deadline}[random.IntN(3)]
		n.Rotate(validUntil, all.KeySets[random.IntN(len(all.KeySets))].Name)
	}
}

func TestExcerptsGiveTheResultOfWholeRevisions(t *testing.T) {
	codes := map[ir.Code]int{}
	for seed := range uint64(60) {
		n, random := forgetest.New(t), rand.New(rand.NewPCG(seed, 0))
		traversal := n.Send(forgetest.NewMessage(1 + random.IntN(ir.MaxHops)))
		for range random.IntN(6) {
			reviseAtRandom(n, random)
		}
		proof := n.Prove(traversal, ir.VerdictExecuted, 0)
		for range random.IntN(12) {
			reviseAtRandom(n, random)
		}
		_, err := n.CompleteProof(proof.Journey.Checkpoint.Ledger, proof)
		n.Check(err)
		short := proof.Encode()
		proof.Version, proof.Revisions = 1, n.Registry.Revisions()
		_, expected := verifyBinary(n.Registry.Genesis(), proof.Encode())
		codes[ir.GetCode(expected)]++
		for _, trusted := range []*registry.Registry{n.Registry.Genesis(), n.Registry} {
			if _, actual := verifyBinary(trusted, short); short[0] != 2 || fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Errorf("seed %d: format version %d gives %v, expected %v", seed, short[0], actual, expected)
			}
		}
	}
	if codes[""] == 0 || codes[ir.CodeInactiveProfile] == 0 || codes[ir.CodePolicyViolation] == 0 {
		t.Errorf("the results are %v, expected valid proofs and both kinds of refusal", codes)
	}
}

func TestHandoverOfVersion1NeedsWholeRevisions(t *testing.T) {
	n := forgetest.New(t)
	n.ReviseV1(n.NewHandover())
	n.Rotate(0, "b-validator")
	proof := n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
	if _, err := verifyBinary(n.Registry.Genesis(), proof.Encode()); err != nil || proof.Version != 1 {
		t.Errorf("the proof has format version %d and the error %v, expected version 1 and none", proof.Version, err)
	}
}

func TestOutcomeUnderVersion1IsCertifiedUnderVersion2(t *testing.T) {
	n := forgetest.New(t)
	n.ReviseV1(n.NewClient("shop"))
	proof := n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
	n.Revise(n.NewHandover())
	n.Rotate(0, "b-validator")
	_, err := n.CompleteProof(2, proof)
	n.Check(err)
	if report, err := verifyBinary(n.Registry.Genesis(), proof.Encode()); err != nil ||
		report.Registry.Revision() != 3 {
		t.Errorf("got the report %v and the error %v, expected a certificate at revision 3", report, err)
	}
}

func TestProofOfVersion1EndsAtTheRevisionThatItNeeds(t *testing.T) {
	for name, prove := range map[string]func(*forgetest.Network) *ir.Proof{
		"decided under version 1": func(n *forgetest.Network) *ir.Proof {
			n.ReviseV1(n.NewClient("shop"))
			return n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
		},
		"certified after a handover of version 1": func(n *forgetest.Network) *ir.Proof {
			proof := n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
			rotated, changes := *n, n.NewHandover()
			rotated.Rotate(0, "b-validator")
			changes.KeySets = []registry.KeySet{*rotated.Registry.GetKeySet("b-validator")}
			n.ReviseV1(changes)
			return proof
		},
	} {
		n := forgetest.New(t)
		proof := prove(n)
		n.ReviseV1(n.NewClient("customer"))
		n.Revise(registry.Records{})
		_, err := n.CompleteProof(2, proof)
		n.Check(err)
		if _, err := verifyBinary(n.Registry.Genesis(), proof.Encode()); err != nil || len(proof.Revisions) != 1 {
			t.Errorf("%s: the proof has %d revisions and the error %v, expected 1 and none",
				name, len(proof.Revisions), err)
		}
	}
}
