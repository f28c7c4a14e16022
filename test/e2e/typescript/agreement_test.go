package typescript_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

const proofCount, shardCount = 10_000, 8

var seed = flag.Uint64("seed", 1, "seed of the mutations")

// generator makes mutated proofs for the network of the test vectors.
type generator struct {
	mutator
	network        *forgetest.Network
	valid, invalid []forgetest.Case
}

// buildRevision returns a signed revision 1, of either format version, that
// restates one record of each kind, with one edit.
func (g *generator) buildRevision() []byte {
	all := g.network.Manifest.Records
	keySet := drawElement(g.mutator, all.KeySets)
	keySet.Epochs = append(slices.Clone(keySet.Epochs), keySet.Epochs[0])
	keySet.Epochs[1].ValidUntil = forgetest.Deadline
	ledger := drawElement(g.mutator, all.Ledgers)
	ledger.BlockInterval, ledger.RateLimit, ledger.RulesVersion, ledger.NoTransit, ledger.Limits = 1, 1, 1, true, ledger.Limits.WithDefaults()
	ledger.SpreadTolerance = registry.MaxSpreadTolerance
	policy := ir.Policy{Protocols: []string{"committee", "light_client", "optimistic"}, MinThreshold: 1, MaxHops: 4, ExcludedLedgers: []ir.LedgerID{9}}
	body := g.network.EncodeWithEveryKey(g.network.NewRevision(registry.Records{
		Operators: all.Operators, Ledgers: []registry.Ledger{ledger}, Links: []registry.Link{drawElement(g.mutator, all.Links)}, KeySets: []registry.KeySet{keySet},
		Applications: []registry.Application{{Name: "inbox", Policy: policy, AllowedSources: []ir.LedgerID{1}}}, Clients: all.Clients, Processes: all.Processes[:1],
	}))
	body, err := g.editJSON(body)
	g.network.Check(err)
	signed := g.network.SignRevisionV1(body)
	if revision, err := registry.DecodeRevision(signed); err == nil && g.IntN(2) == 0 {
		signed, err = g.network.Registry.SignRevision("", revision.Records, g.network.Keys)
		g.network.Check(err)
	}
	return signed
}

func (g *generator) generateProof(original forgetest.Case) []byte {
	valid, other := *original.Proof, *drawElement(g.mutator, slices.Concat(g.valid, g.invalid)).Proof
	text, err := proofjson.Encode(g.network.Registry, &valid)
	g.network.Check(err)
	switch choice := g.IntN(100); {
	case choice < 1:
		return g.signWithSmallOrderPoint(valid, original.Expected)
	case choice < 3:
		return drawElement(g.mutator, [][]byte{valid.Encode(), text, append([]byte("\ufeff\r\n"), text...)})
	case choice < 8:
		// Some invalid proofs have no JSON form.
		if text, err := proofjson.Encode(g.network.Registry, &other); err == nil {
			return text
		}
		return other.Encode()
	case choice < 30:
		return g.editBytes(valid.Encode())
	case choice < 38:
		return g.editBytes(g.editBytes(other.Encode()))
	case choice < 55:
		return g.editProof(other, valid)
	case choice < 70:
		valid.Version, valid.Revisions = 1, [][]byte{g.buildRevision()}
		return valid.Encode()
	}
	text, err = g.editJSON(text)
	g.network.Check(err)
	return text
}

// describeResult returns the Go verifier's result in the format of sdk/typescript/test/verify-lines.ts.
func describeResult(genesis *registry.Registry, encoded []byte, expected verifier.Expectation) (result string, err error) {
	proof, err := proofjson.Parse(genesis, encoded)
	if err == nil {
		var report *verifier.Report
		if report, err = verifier.VerifyMessageProof(genesis, standard.NewSet(), proof, expected); err == nil {
			return fmt.Sprintf("valid %s %s %d", report.Kind, report.Outcome.Verdict, len(report.Warnings)), nil
		}
	}
	refusal := ir.AsError(err, ir.CodeInternal)
	return fmt.Sprintf("%s %d", refusal.Code, refusal.Hop), err
}

// isAgreement compares two results. The specification leaves open the hop of malformed JSON.
func isAgreement(encoded []byte, expected, actual string) bool {
	isJSON := bytes.HasPrefix(bytes.TrimLeft(encoded, "\ufeff \r\n"), []byte("{"))
	return expected == actual || isJSON && strings.HasPrefix(expected, "malformed ") && strings.HasPrefix(actual, "malformed ")
}

func checkShard(t *testing.T, shard uint64) {
	invalid := slices.DeleteFunc(forgetest.ListInvalidCases(t), func(c forgetest.Case) bool { return c.Proof == nil })
	g := generator{mutator{rand.New(rand.NewPCG(*seed, shard))}, forgetest.New(t), forgetest.ListValidCases(t), invalid}
	var input bytes.Buffer
	proofs, expectations := make([][]byte, proofCount/shardCount), make([]verifier.Expectation, proofCount/shardCount)
	for index := range proofs {
		original := drawElement(g.mutator, g.valid)
		proofs[index], expectations[index] = g.generateProof(original), original.Expected
		fmt.Fprint(&input, base64.StdEncoding.EncodeToString(proofs[index]), "\t")
		g.network.Check(json.NewEncoder(&input).Encode(original.Expected))
	}
	lines := slices.Collect(strings.Lines(string(runScript(t, "verify-lines.js", &input))))
	if len(lines) != len(proofs) {
		t.Fatalf("%d results for %d proofs", len(lines), len(proofs))
	}
	counts := map[string]int{}
	for index, encoded := range proofs {
		expected, err := describeResult(g.network.Registry, encoded, expectations[index])
		if actual, _, _ := strings.Cut(lines[index], "\t"); !isAgreement(encoded, expected, actual) {
			t.Errorf("proof %d: Go: %s (%v); TypeScript: %s", index, expected, err, lines[index])
		}
		counts[strings.Fields(expected)[0]]++
	}
	t.Log(counts)
	if counts["valid"] < len(proofs)/20 || len(counts) < 12 {
		t.Errorf("results %v, expected at least 5%% valid proofs and 12 kinds of result", counts)
	}
}

func TestVerifiersAgreeOnMutatedProofs(t *testing.T) {
	skipUnless(t, *useNode, "test")
	for shard := range uint64(shardCount) {
		t.Run(fmt.Sprint("shard", shard), func(t *testing.T) {
			t.Parallel()
			checkShard(t, shard)
		})
	}
}
