package registry_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func encodeManifest(n *forgetest.Network) []byte {
	encoded, err := json.Marshal(n.Manifest)
	n.Check(err)
	return encoded
}

func copyManifest(n *forgetest.Network) *registry.Manifest {
	manifest, err := registry.DecodeManifest(encodeManifest(n))
	n.Check(err)
	return manifest
}

func TestInvalidManifestsAreRefused(t *testing.T) {
	n := forgetest.New(t)
	for _, test := range []struct {
		expected string
		change   func(*registry.Manifest)
	}{
		{"format version 2", func(m *registry.Manifest) { m.Version = 2 }},
		{"are required", func(m *registry.Manifest) { m.Network = ir.Hash{} }},
		{"are required", func(m *registry.Manifest) { m.Operators = nil }},
		{"operators: threshold 0", func(m *registry.Manifest) { m.Operators.Threshold = 0 }},
		{"threshold 0 of 7", func(m *registry.Manifest) { m.KeySets[5].Epochs[0].Threshold = 0 }},
		{"threshold 8 of 7", func(m *registry.Manifest) { m.KeySets[5].Epochs[0].Threshold = 8 }},
		{"of 0 keys", func(m *registry.Manifest) { m.KeySets[5].Members, m.KeySets[5].Epochs[0].Keys = nil, nil }},
		{"not a majority", func(m *registry.Manifest) { m.KeySets[0].Epochs[0].Threshold = 2 }},
		{"usable Ed25519 key", func(m *registry.Manifest) { m.KeySets[0].Epochs[0].Keys[1] = ir.PublicKey{} }},
		{"usable Ed25519 key", func(m *registry.Manifest) { m.KeySets[0].Epochs[0].Keys[1] = ir.PublicKey{1} }},
		{"usable Ed25519 key", func(m *registry.Manifest) { m.Clients[0].Key = ir.PublicKey{2} }},
		{"is repeated", func(m *registry.Manifest) { m.KeySets[0].Epochs[0].Keys[1] = m.KeySets[0].Epochs[0].Keys[0] }},
		{"5 keys for 4 members", func(m *registry.Manifest) { m.KeySets[0].Members = m.KeySets[0].Members[1:] }},
		{"active epoch 2", func(m *registry.Manifest) { m.KeySets[0].Active = 2 }},
		{"unknown or repeated", func(m *registry.Manifest) { m.KeySets[0].Members[0] = "absent" }},
		{"defined twice", func(m *registry.Manifest) { m.Ledgers[1].Name = "a" }},
		{"must have 1 to 64", func(m *registry.Manifest) { m.Ledgers[1].Name = "../b" }},
		{"ID 1 is repeated", func(m *registry.Manifest) { m.Ledgers[1].ID = 1 }},
		{"ID 0", func(m *registry.Manifest) { m.Ledgers[1].ID = 0 }},
		{"spread_tolerance_ms 10001", func(m *registry.Manifest) { m.Ledgers[0].SpreadTolerance = registry.MaxSpreadTolerance + 1 }},
		{"finality_delay_ms -1", func(m *registry.Manifest) { m.Ledgers[0].FinalityDelay = -1 }},
		{"payload_bytes", func(m *registry.Manifest) { m.Ledgers[0].Limits.PayloadBytes = ir.MaxPayloadSize + 1 }},
		{"3 replicas", func(m *registry.Manifest) { m.Ledgers[0].Validators = "c-watcher" }},
		{"relayer is required", func(m *registry.Manifest) { m.Ledgers[0].Relayers = nil }},
		{"odd or out of range", func(m *registry.Manifest) { m.Links[0].ID = 11 }},
		{"odd or out of range", func(m *registry.Manifest) { m.Links[0].ID = ir.GetSettlementLink(1, 2) }},
		{"two different known", func(m *registry.Manifest) { m.Links[0].Between[1] = 1 }},
		{"challenge_window_ms", func(m *registry.Manifest) { m.Links[2].ChallengeWindow = -1 }},
		{"direction 1 is unknown", func(m *registry.Manifest) { m.Links[0].KeySets[1]["attestor"] = "absent" }},
	} {
		manifest := copyManifest(n)
		test.change(manifest)
		if _, err := registry.New(manifest); ir.GetCode(err) != ir.CodeInvalidArgument || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got %v, expected %q", err, test.expected)
		}
	}
}

func TestManifestText(t *testing.T) {
	n := forgetest.New(t)
	text := string(encodeManifest(n))
	if manifest, err := registry.DecodeManifest([]byte("\ufeff" + text + "\r\n")); err != nil || !reflect.DeepEqual(manifest, n.Manifest) {
		t.Errorf("a manifest with a BOM decodes to another value, or error %v", err)
	}
	for _, malformed := range []string{"", text + "{}", text[:len(text)-1], strings.Replace(text, `"threshold"`, `"treshold"`, 1)} {
		if _, err := registry.DecodeManifest([]byte(malformed)); ir.GetCode(err) != ir.CodeMalformed {
			t.Errorf("%.40q gives %v", malformed, err)
		}
	}
}

func TestMessageIDText(t *testing.T) {
	current := forgetest.New(t).Registry
	const text = "a/e/inbox/18446744073709551615"
	if id, err := current.ParseMessageID(text); err != nil || current.FormatMessageID(id) != text {
		t.Errorf("parsed %v, %v", id, err)
	}
	for _, invalid := range []string{"", "a/e/inbox", "a/e/inbox/0", "a/e//1", "a/z/inbox/1", "a/e/inbox/1/2", "a/e/inbox/-1"} {
		if _, err := current.ParseMessageID(invalid); err == nil {
			t.Errorf("%q parses", invalid)
		}
	}
}

func TestRevisionsCannotChangeImmutableFields(t *testing.T) {
	n := forgetest.New(t)
	n.Manifest.Links[0].Removed, n.Manifest.Links[0].UnfreezeCount, n.Manifest.Ledgers[0].RulesVersion = true, 1, 1
	keySet := &n.Manifest.KeySets[0]
	keySet.Epochs[0].Revoked, keySet.Active = true, 2
	keySet.Epochs = append(keySet.Epochs, n.NewEpoch("second", 5, 3), n.NewEpoch("third", 5, 3))
	current, err := registry.New(n.Manifest)
	n.Check(err)
	for name, change := range map[string]func(*registry.Records){
		"":               func(r *registry.Records) { r.Ledgers[0].Paused = true },
		"ledger name":    func(r *registry.Records) { r.Ledgers[0].Name = "z" },
		"finality delay": func(r *registry.Records) { r.Ledgers[0].FinalityDelay++ },
		"validators":     func(r *registry.Records) { r.Ledgers[0].Validators = "b-validator" },
		"rules version":  func(r *registry.Records) { r.Ledgers[0].RulesVersion = 0 },
		"link ends":      func(r *registry.Records) { r.Links[0].Between[1] = 3 },
		"protocol":       func(r *registry.Records) { r.Links[0].Protocol = "light_client" },
		"window":         func(r *registry.Records) { r.Links[2].ChallengeWindow-- },
		"link key set":   func(r *registry.Records) { r.Links[0].KeySets[1]["attestor"] = "a-attestor" },
		"removal":        func(r *registry.Records) { r.Links[0].Removed = false },
		"unfreeze count": func(r *registry.Records) { r.Links[0].UnfreezeCount = 0 },
		"members":        func(r *registry.Records) { slices.Reverse(r.KeySets[0].Members) },
		"keys":           func(r *registry.Records) { slices.Reverse(r.KeySets[0].Epochs[1].Keys) },
		"threshold":      func(r *registry.Records) { r.KeySets[0].Epochs[1].Threshold++ },
		"revocation":     func(r *registry.Records) { r.KeySets[0].Epochs[0].Revoked = false },
		"active epoch":   func(r *registry.Records) { r.KeySets[0].Active = 1 },
		"dropped epoch":  func(r *registry.Records) { r.KeySets[0].Epochs = r.KeySets[0].Epochs[:2] },
		"process role":   func(r *registry.Records) { r.Processes[0].Role = "watcher" },
		"zero threshold": func(r *registry.Records) { r.KeySets[5].Epochs = append(r.KeySets[5].Epochs, n.NewEpoch("x", 7, 0)) },
		"weak operator":  func(r *registry.Records) { r.Operators.Keys[0] = ir.PublicKey{} },
	} {
		records := copyManifest(n).Records
		change(&records)
		signed, err := current.SignRevision(name, records, n.Keys)
		n.Check(err)
		if _, err := current.Apply(signed); name == "" {
			n.Check(err) // the control: a mutable field
		} else if ir.GetCode(err) != ir.CodeInvalidRevision {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestRevisionsNeedTheCurrentOperators(t *testing.T) {
	n := forgetest.New(t)
	oneOperator := signature.Keyring{}
	oneOperator.Add(n.Keys[n.Manifest.Operators.Keys[0]])
	if _, err := n.Registry.SignRevision("", registry.Records{}, oneOperator); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("signing with one of two keys gives %v", err)
	}
	successors, minority := n.NewEpoch("successor", 3, 2), registry.Epoch{Keys: n.Manifest.Operators.Keys, Threshold: 1}
	for _, operators := range []*registry.Epoch{&successors, &minority} {
		manifest := copyManifest(n)
		manifest.Operators = operators
		forged, err := registry.New(manifest)
		n.Check(err)
		signed, err := forged.SignRevision("", registry.Records{Operators: operators}, n.Keys)
		n.Check(err)
		if _, err := n.Registry.Apply(signed); ir.GetCode(err) != ir.CodeUnauthorized {
			t.Errorf("a revision by operators with threshold %d gives %v", operators.Threshold, err)
		}
	}
	n.Revise(registry.Records{Operators: &successors})
	for _, key := range successors.Keys {
		delete(n.Keys, key)
	}
	if _, err := n.Registry.SignRevision("", registry.Records{}, n.Keys); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("signing with the replaced operators gives %v", err)
	}
}

func TestRevisionsFormOneChain(t *testing.T) {
	n, fork := forgetest.New(t), forgetest.New(t)
	genesis := n.Registry
	n.Rotate(0, "a-validator")
	n.Rotate(0, "a-validator")
	fork.Rotate(0, "b-validator")
	revisions := n.Registry.Revisions()
	for name, invalid := range map[string][][]byte{"gap": revisions[1:], "repeat": {revisions[0], revisions[0]}, "fork": {fork.Registry.Revisions()[0], revisions[1]}} {
		if _, err := genesis.ApplyAll(invalid); ir.GetCode(err) != ir.CodeInvalidRevision {
			t.Errorf("%s: got %v", name, err)
		}
	}
	manifest := copyManifest(n)
	manifest.Network[0]++
	foreign, err := registry.New(manifest)
	n.Check(err)
	if _, err := foreign.Apply(revisions[0]); ir.GetCode(err) != ir.CodeInvalidRevision {
		t.Errorf("another network's revision gives %v", err)
	}
	if n.Registry.Genesis() != genesis || genesis.GetValidators(1).Active != 1 || n.Registry.GetProfile(2).Validators.Active != 3 {
		t.Error("the revisions changed the genesis, or did not reach the profiles")
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(encodeManifest(forgetest.New(f)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := registry.DecodeManifest(encoded)
		if err != nil {
			return
		}
		if current, err := registry.New(manifest); err == nil {
			for _, link := range manifest.Links {
				if threshold := current.GetProfile(link.ID.Reverse()).GetThreshold(); threshold < 1 {
					t.Fatalf("link %d has threshold %d", link.ID, threshold)
				}
			}
		}
	})
}

func FuzzApplyRevision(f *testing.F) {
	n := forgetest.New(f)
	n.Rotate(0, "a-validator")
	genuine := n.Registry.Revisions()[0]
	f.Add(genuine)
	f.Add(genuine[:len(genuine)-1])
	f.Fuzz(func(t *testing.T, signed []byte) {
		if _, err := n.Registry.Genesis().Apply(signed); (err == nil) != bytes.Equal(signed, genuine) {
			t.Fatalf("%q gives %v", signed, err)
		}
	})
}
