package typescript_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// selection is a proof whose prover chose freely among validly signed excerpts. An edit of an
// excerpt's bytes only breaks its signature, so mutated proofs never reach the rules after E3.
type selection struct {
	encoded []byte
	known   *registry.Registry
	// whole is the proof in format version 1, with the prover's revisions up to its last excerpt.
	whole []byte
	// usesReplacedOperators is set if an excerpt is of a fork that lacks a handover of known.
	usesReplacedOperators bool
}

// extendHistory applies random revisions, and returns history with the registry after each.
func extendHistory(
	m mutator, n *forgetest.Network, history []*registry.Registry, operatorLabel string,
) []*registry.Registry {
	for range 1 + m.IntN(6) {
		switch all := n.Registry.Records(); m.IntN(10) {
		case 0:
			link := drawElement(m, all.Links)
			link.Removed = true
			n.Revise(registry.Records{Links: []registry.Link{link}})
		case 1, 2:
			policy := ir.Policy{MaxHops: uint8(m.IntN(ir.MaxHops))}
			n.Revise(registry.Records{Applications: []registry.Application{{Name: "inbox", Policy: policy}}})
		case 3, 4:
			n.Revise(registry.Records{Operators: new(n.NewEpoch(fmt.Sprint(operatorLabel, len(history)), 1, 1))})
		default:
			n.Rotate(drawElement(m, []ir.Time{0, forgetest.Start, forgetest.Deadline}),
				drawElement(m, all.KeySets).Name)
		}
		history = append(history, n.Registry)
	}
	return history
}

// drawEntryKeys returns the keys of most of current's entries.
func drawEntryKeys(m mutator, current *registry.Registry) []registry.EntryKey {
	keys := []registry.EntryKey{registry.NewApplicationKey("inbox")}
	for _, link := range current.Records().Links {
		keys = append(keys, registry.NewLinkKey(link.ID))
	}
	for _, keySet := range current.Records().KeySets {
		for index := range keySet.Epochs {
			keys = append(keys, registry.NewEpochKey(keySet.Name, uint32(index+1)))
		}
	}
	return slices.DeleteFunc(keys, func(registry.EntryKey) bool { return m.IntN(10) == 0 })
}

// drawProof takes the hops' keys, the deciding revision, the certificate's keys and the last
// revision from independently drawn elements of history, and sometimes omits an excerpt.
func drawProof(m mutator, n *forgetest.Network, history []*registry.Registry) *ir.Proof {
	n.Registry = drawElement(m, history)
	traversal := n.Send(forgetest.NewMessage(1 + m.IntN(ir.MaxHops)))
	n.Registry = drawElement(m, history)
	proof := n.Prove(traversal, ir.VerdictExecuted, 0)
	n.Registry = drawElement(m, history)
	var err error
	proof.Certificate, err = n.Certify(proof.Journey.Checkpoint.Ledger, proof.GetStatement())
	n.Check(err)
	last := drawElement(m, history[proof.Journey.Revision:])
	proof.Revisions, _ = last.BuildExcerpts(map[uint64][]registry.EntryKey{
		proof.Journey.Revision: drawEntryKeys(m, last), last.Revision(): drawEntryKeys(m, last),
	})
	proof.Revisions = slices.DeleteFunc(proof.Revisions, func([]byte) bool { return m.IntN(12) == 0 })
	return proof
}

// drawSelections returns selections from one history, and from a fork of it with other later operators.
func drawSelections(t *testing.T, stream uint64) (selections []selection) {
	m, n := mutator{rand.New(rand.NewPCG(*seed, stream))}, forgetest.New(t)
	genuine := extendHistory(m, n, []*registry.Registry{n.Registry}, "genuine")
	forkNumber := 1 + m.IntN(len(genuine)-1)
	n.Registry = genuine[forkNumber-1]
	n.Revise(n.NewClient("fork"))
	fork := extendHistory(m, n, append(slices.Clone(genuine[:forkNumber]), n.Registry), "fork")
	for range 20 {
		history, isFork, known := genuine, m.IntN(3) == 0, drawElement(m, genuine)
		if isFork {
			history = fork
		}
		proof, lastNumber := drawProof(m, n, history), uint64(0)
		if count := len(proof.Revisions); count > 0 {
			lastNumber, _ = binary.Uvarint(proof.Revisions[count-1])
		}
		encoded, err := proofjson.Encode(genuine[0], proof)
		if err != nil || m.IntN(2) == 0 { // Some invalid proofs have no JSON form.
			encoded = proof.Encode()
		}
		proof.Version, proof.Revisions = 1, history[lastNumber].Revisions()
		selections = append(selections, selection{
			encoded: encoded, known: known, whole: proof.Encode(),
			usesReplacedOperators: isFork && min(lastNumber, known.Revision()) >= uint64(forkNumber) &&
				!slices.Equal(known.Records().Operators.Keys, genuine[forkNumber-1].Records().Operators.Keys),
		})
	}
	return selections
}

func TestNoSelectionOfExcerptsMakesAProofValid(t *testing.T) {
	var input bytes.Buffer
	var results []string
	counts := map[string]int{}
	for stream := range uint64(60) {
		for index, selected := range drawSelections(t, stream) {
			result, err := describeResult(selected.known, selected.encoded, verifier.Expectation{})
			if err == nil {
				if _, err := describeResult(selected.known.Genesis(), selected.whole, verifier.Expectation{}); err != nil {
					t.Errorf("proof %d of history %d is valid, and its whole revisions give %v", index, stream, err)
				}
				if selected.usesReplacedOperators {
					t.Errorf("proof %d of history %d is valid with replaced operator keys", index, stream)
				}
			}
			fields := []string{base64.StdEncoding.EncodeToString(selected.encoded)}
			for _, signed := range selected.known.Revisions() {
				fields = append(fields, base64.StdEncoding.EncodeToString(signed))
			}
			fmt.Fprintln(&input, strings.Join(fields, " "))
			results = append(results, result)
			counts[strings.Fields(result)[0]]++
		}
	}
	t.Log(counts)
	if counts["valid"] < len(results)/10 || len(counts) < 8 {
		t.Errorf("results %v, expected at least 10%% valid proofs and 8 kinds of result", counts)
	}
	t.Run("typescript", func(t *testing.T) {
		skipUnless(t, *useNode, "test")
		lines := slices.Collect(strings.Lines(string(runScript(t, "verify-lines.js", &input))))
		if len(lines) != len(results) {
			t.Fatalf("%d results for %d proofs", len(lines), len(results))
		}
		for index, expected := range results {
			if actual, _, _ := strings.Cut(lines[index], "\t"); actual != expected {
				t.Errorf("proof %d: Go: %s; TypeScript: %s", index, expected, lines[index])
			}
		}
	})
}
