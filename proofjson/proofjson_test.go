package proofjson_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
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

type object = map[string]any

func verifyText(genesis *registry.Registry, text []byte) *ir.Error {
	return verifyMessageText(genesis, text, verifier.Expectation{})
}

func verifyMessageText(genesis *registry.Registry, text []byte, expected verifier.Expectation) *ir.Error {
	proof, err := proofjson.Parse(genesis, text)
	if err == nil {
		_, err = verifier.VerifyMessageProof(genesis, standard.NewSet(), proof, expected)
	}
	return ir.AsError(err, ir.CodeInternal)
}

func encodeProof(n *forgetest.Network, proof *ir.Proof) []byte {
	text, err := proofjson.Encode(n.Registry, proof)
	n.Check(err)
	return text
}

// decodeObject decodes every number as a float64, as JavaScript does.
func decodeObject(n *forgetest.Network, text []byte) (document object) {
	n.Check(json.Unmarshal(text, &document))
	return document
}

func encodeObject(n *forgetest.Network, document object) []byte {
	text, err := json.Marshal(document)
	n.Check(err)
	return text
}

func TestEverySavedFormGivesTheSameProof(t *testing.T) {
	n := forgetest.New(t)
	for _, test := range forgetest.ListValidCases(t) {
		text := encodeProof(n, test.Proof)
		for form, encoded := range map[string][]byte{
			"binary": test.Proof.Encode(), "indented": text, "sorted keys and float64": encodeObject(n, decodeObject(n, text)),
			"BOM and CRLF": append([]byte("\ufeff\r\n"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...),
		} {
			if parsed, err := proofjson.Parse(n.Registry, encoded); err != nil || !bytes.Equal(parsed.Encode(), test.Proof.Encode()) {
				t.Errorf("%s, %s: another proof, or error %v", test.Name, form, err)
			}
		}
	}
}

// listAlterations returns values that differ from value.
func listAlterations(value any) []any {
	switch value := value.(type) {
	case string:
		altered := []any{nil, 1, value + "0", value + "\n"}
		if value != "" {
			first := map[bool]string{true: "c", false: "b"}[value[0] == 'b']
			altered = append(altered, "", first+value[1:], "0"+value)
		}
		if upper := strings.ToUpper(value); upper != value {
			altered = append(altered, upper)
		}
		return altered
	case float64:
		return []any{nil, value + 1, value - 1, value + 0.5, fmt.Sprint(value)}
	case bool:
		return []any{nil, !value}
	case []any:
		if len(value) == 0 {
			return []any{nil, object{}, []any{1}, []any{"AA=="}, []any{object{}}}
		}
		return []any{nil, value[1:], append(slices.Clone(value), value[0])}
	case object:
		extended := maps.Clone(value)
		extended["comment"] = "x"
		altered := []any{nil, extended}
		for key := range value {
			reduced := maps.Clone(value)
			delete(reduced, key)
			altered = append(altered, reduced)
		}
		return altered
	}
	return nil
}

// visitAlterations calls check while each alteration of each value below parent is in effect.
func visitAlterations(path string, parent any, check func(path string)) {
	visit := func(key any, value any, set func(any)) {
		childPath := fmt.Sprintf("%s.%v", path, key)
		for _, altered := range listAlterations(value) {
			set(altered)
			check(fmt.Sprintf("%s = %.40q", childPath, fmt.Sprint(altered)))
		}
		set(value)
		visitAlterations(childPath, value, check)
	}
	switch parent := parent.(type) {
	case object:
		for key, value := range parent {
			visit(key, value, func(altered any) { parent[key] = altered })
		}
	case []any:
		for index, value := range parent {
			visit(index, value, func(altered any) { parent[index] = altered })
		}
	}
}

func TestEditingAnyValueFailsAndNamesItsHop(t *testing.T) {
	names := []string{
		"executed_4_hops", "application_error", "status_after_revision", "after_revision_of_version_1",
		"over_added_records", "predecessor", "status_by_source_with_digest", "status_with_digest", "status_by_source",
	}
	for _, test := range forgetest.ListValidCases(t) {
		if !slices.Contains(names, test.Name) {
			continue
		}
		t.Run(test.Name, func(t *testing.T) {
			t.Parallel()
			n := forgetest.New(t)
			document, editCount := decodeObject(n, encodeProof(n, test.Proof)), 0
			visitAlterations("", document, func(path string) {
				if path == `.version = "1"` && len(test.Proof.Revisions) == 0 {
					// Without revisions, the same fields are a genuine proof of version 1.
					proof, err := proofjson.Parse(n.Registry, encodeObject(n, document))
					if err != nil || proof.Version != 1 || !slices.Equal(proof.Encode()[1:], test.Input[1:]) {
						t.Errorf("%s: the proof differs in more than its version, or has the error %v", path, err)
					}
					return
				}
				editCount++
				text := encodeObject(n, document)
				refusal, hopIndex := verifyMessageText(n.Registry, text, test.AdaptExpectation(n.Registry, text)), 0
				if refusal == nil || refusal.Code == ir.CodeInternal {
					t.Errorf("%s: got %v", path, refusal)
				} else if _, err := fmt.Sscanf(path, ".hops.%d", &hopIndex); err == nil && refusal.Hop != hopIndex+1 {
					t.Errorf("%s: the error names another hop: %v", path, refusal)
				}
			})
			if editCount < 100 {
				t.Errorf("only %d edits were checked", editCount)
			}
		})
	}
}

func TestRearrangedHopsFail(t *testing.T) {
	n, message := forgetest.New(t), forgetest.NewMessage(4)
	document := decodeObject(n, encodeProof(n, n.Prove(n.Send(message), ir.VerdictExecuted, 0)))
	message.Attempt.Number++
	hops, other := document["hops"].([]any), decodeObject(n, encodeProof(n, n.Prove(n.Send(message), ir.VerdictExecuted, 0)))["hops"].([]any)
	for name, test := range map[string]struct {
		hops []any
		code ir.Code
		hop  int
	}{
		"none":           {[]any{}, ir.CodeIncompleteChain, 1},
		"second removed": {[]any{hops[0], hops[2], hops[3]}, ir.CodeIncompleteChain, 2},
		"last removed":   {hops[:3], ir.CodeIncompleteChain, 4},
		"reordered":      {[]any{hops[0], hops[2], hops[1], hops[3]}, ir.CodeBrokenChain, 2},
		"swapped in":     {[]any{hops[0], hops[1], other[2], hops[3]}, ir.CodeBrokenChain, 3},
	} {
		document["hops"] = test.hops
		if refusal := verifyText(n.Registry, encodeObject(n, document)); refusal == nil || refusal.Code != test.code || refusal.Hop != test.hop {
			t.Errorf("%s: got %v, expected %s at hop %d", name, refusal, test.code, test.hop)
		}
	}
}

func TestMalformedTextNamesTheCause(t *testing.T) {
	n := forgetest.New(t)
	text := string(encodeProof(n, n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)))
	for expected, input := range map[string]string{
		`line 2: duplicate key "version"`: strings.Replace(text,
			`"version": 2,`, `"version": 2, "version": 2,`, 1),
		`"Message" at line 5 is an unknown key`:  strings.Replace(text, `"message"`, `"Message"`, 1),
		`"attempt" at line`:                      strings.Replace(text, `"journey"`, `"status"`, 1),
		"version is 3, expected 1 or 2":          strings.Replace(text, `"version": 2`, `"version": 3`, 1),
		"pass the manifest of the proof's":       strings.Replace(text, n.Registry.Network().String(), ir.Hash{1}.String(), 1),
		`\ud800 is a surrogate without its pair`: strings.Replace(text, `"channel": "`, `"channel": "\ud800`, 1),
		"unexpected data after the value":        text + "{}",
		"EOF":                                    text[:len(text)/2],
		"8 levels":                               `{"a":` + strings.Repeat("[", 1<<20),
		"262144 values":                          `{"a":[` + strings.Repeat("0,", 1<<18),
		"neither a JSON object in UTF-8 nor":     "",
		"too_large: the proof has more than 671": strings.Repeat(" ", proofjson.MaxSize+1),
	} {
		if _, err := proofjson.Parse(n.Registry, []byte(input)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	n := forgetest.New(f)
	for _, test := range forgetest.ListValidCases(f) {
		f.Add(encodeProof(n, test.Proof))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		proof, err := proofjson.Parse(n.Registry, text)
		if err != nil || text[0] <= ir.ProofVersion {
			return
		}
		canonical, err := proofjson.Encode(n.Registry, proof)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := proofjson.Parse(n.Registry, canonical); err != nil || !bytes.Equal(again.Encode(), proof.Encode()) {
			t.Fatalf("%q does not survive encoding: %v", text, err)
		}
	})
}

func TestJSONKeepsTheSkippedHashesOfAHop(t *testing.T) {
	n, cases := forgetest.New(t), forgetest.ListValidCases(t)
	proof := cases[slices.IndexFunc(cases, func(c forgetest.Case) bool { return c.Name == "skipped_checkpoints" })].Proof
	parsed, err := proofjson.Parse(n.Registry, encodeProof(n, proof))
	n.Check(err)
	if !bytes.Equal(parsed.Encode(), proof.Encode()) {
		t.Errorf("the proof has %d bytes after parsing, expected %d", len(parsed.Encode()), len(proof.Encode()))
	}
}
