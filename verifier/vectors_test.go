package verifier_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/merkle"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

var shouldUpdate = flag.Bool("update", false, "regenerate testdata/vectors")

func checkVector(t *testing.T, name string, expected []byte) {
	t.Helper()
	path := filepath.Join("..", "testdata", "vectors", name)
	if *shouldUpdate {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, expected, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s differs from the generated vector (read error: %v); if the format change is intended, run with -update", path, err)
	}
}

func checkJSONVector(t *testing.T, name string, value any) {
	t.Helper()
	encoded, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	checkVector(t, name, append(encoded, '\n'))
}

// hashVectorNames maps a valid case to the file with its intermediate hashes.
var hashVectorNames = map[string]string{"executed_4_hops": "hashes.json", "linked_4_hops": "linked_hashes.json"}

func TestVectors(t *testing.T) {
	n := forgetest.New(t)
	checkJSONVector(t, "manifest.json", n.Manifest)
	var proofs []map[string]any
	for _, test := range append(forgetest.ListValidCases(t), forgetest.ListInvalidCases(t)...) {
		entry := map[string]any{"name": test.Name, "valid": test.Code == ""}
		if json.Valid(test.Input) {
			entry["text"] = string(test.Input)
		} else {
			entry["binary"] = test.Input
		}
		if test.Known != nil {
			entry["known"] = test.Known
		}
		if test.Expected != (verifier.Expectation{}) {
			entry["expected"] = test.Expected
		}
		if proofs = append(proofs, entry); test.Code != "" {
			entry["rule"], entry["code"], entry["hop"] = test.Rule, test.Code, test.Hop
			continue
		}
		text, err := proofjson.Encode(n.Registry, test.Proof)
		n.Check(err)
		checkVector(t, filepath.Join("json", test.Name+".json"), text)
		if name, ok := hashVectorNames[test.Name]; ok {
			checkJSONVector(t, name, computeHashes(t, n, test.Proof.Journey))
		}
	}
	checkJSONVector(t, "proofs.json", proofs)
}

func verifyInput(trusted *registry.Registry, input []byte, expected verifier.Expectation) error {
	proof, err := proofjson.Parse(trusted, input)
	if err == nil {
		_, err = verifier.VerifyMessageProof(trusted, protocols, proof, expected)
	}
	return err
}

// TestPublishedVectors reads only the files. test/e2e/typescript runs it without one rule at a time,
// and reads the result from its message.
func TestPublishedVectors(t *testing.T) {
	t.Run("current", func(t *testing.T) { checkPublishedVectors(t, "../testdata/vectors") })
	t.Run("version1", func(t *testing.T) { checkPublishedVectors(t, "../testdata/vectors/version1") })
}

func checkPublishedVectors(t *testing.T, directory string) {
	n := forgetest.New(t)
	contents, err := os.ReadFile(filepath.Join(directory, "proofs.json"))
	n.Check(err)
	var vectors []struct {
		Name, Text, Code string
		Binary           []byte
		Known            [][]byte
		Expected         verifier.Expectation
		Hop              int
	}
	n.Check(json.Unmarshal(contents, &vectors))
	for _, vector := range vectors {
		known, err := n.Registry.ApplyAll(vector.Known)
		n.Check(err)
		inputs, expected := [][]byte{append(vector.Binary, vector.Text...)}, fmt.Sprint(vector.Code, " ", vector.Hop)
		if vector.Code == "" {
			text, err := os.ReadFile(filepath.Join(directory, "json", vector.Name+".json"))
			n.Check(err)
			inputs, expected = append(inputs, text), "valid"
		}
		t.Run(vector.Name, func(t *testing.T) {
			for _, input := range inputs {
				err := verifyInput(known, input, vector.Expected)
				result := "valid"
				if refusal := ir.AsError(err, ir.CodeInternal); refusal != nil {
					result = fmt.Sprint(refusal.Code, " ", refusal.Hop)
				}
				if result != expected {
					t.Errorf("the result is %q (%v), expected %q", result, err, expected)
				}
			}
		})
	}
}

func hashParts(tag byte, parts ...[]byte) []byte {
	digest := sha256.Sum256(append([]byte{tag}, slices.Concat(parts...)...))
	return digest[:]
}

func encodeUint(value uint64) []byte { return binary.AppendUvarint(nil, value) }

// computeHashes follows the specification's table of hashes, and compares its results with ir's.
func computeHashes(t *testing.T, n *forgetest.Network, journey *ir.Journey) map[string]any {
	network, text := n.Registry.Network(), hex.EncodeToString
	packets, err := ir.DecodeBundle(network, journey.Bundle)
	n.Check(err)
	packet := packets[0]
	payloadHash := sha256.Sum256(packet.Payload)
	digest := hashParts(0x02, network[:], payloadHash[:], packet.Header)
	attemptHash := hashParts(0x03, digest, packet.Attempt.Append(nil))
	previous, hops := attemptHash, []map[string]any{}
	for index, hop := range packet.Hops() {
		leaf := hashParts(0x04, previous, []byte{byte(index)}, encodeUint(uint64(hop.Link)), encodeUint(hop.Sequence))
		checkpointDigest := hashParts(0x09, network[:], hop.Checkpoint.Encode())
		statement, receivedAt := hop.Checkpoint.Encode(), encodeUint(uint64(hop.ReceivedAt))
		hashes := map[string]any{
			"packet_leaf": text(leaf), "root": hop.Checkpoint.Root,
			"checkpoint": text(statement), "checkpoint_digest": text(checkpointDigest),
		}
		if proof := packet.AppendHopProof(nil, index); proof[0] == 0x04 {
			treeRoot, err := merkle.ComputeProofRoot(proof[34:], ir.Hash(leaf), ir.MaxProofDepth)
			n.Check(err)
			bodyHash := hashParts(0x0d, treeRoot[:], statement[1:len(statement)-32])
			if ir.Hash(hashParts(0x0e, proof[1:33], bodyHash)) != hop.Checkpoint.Root {
				t.Errorf("hop %d: the linked root differs from the specification's", index+1)
			}
			epochs := bytes.Repeat([]byte{1}, max(len(n.Registry.GetProfile(hop.Link).KeySets), 1))
			previous = hashParts(0x0f, leaf, checkpointDigest, receivedAt, epochs)
			hashes["tree_root"], hashes["body_hash"] = treeRoot, text(bodyHash)
		} else {
			evidenceDigest := hashParts(0x05, checkpointDigest, hop.Evidence)
			previous, hashes["evidence_digest"] = hashParts(0x06, leaf, evidenceDigest, receivedAt), text(evidenceDigest)
		}
		roleDigests := map[string]string{}
		for role := range n.Registry.GetProfile(hop.Link).KeySets {
			if roleDigests[role] = text(hashParts(0x0b, checkpointDigest, []byte(role))); roleDigests[role] != ir.HashForRole(role, hop.SignedDigest).String() {
				t.Errorf("hop %d: the digest of role %s differs from the specification's", index+1, role)
			}
		}
		hashes["role_digests"], hashes["receipt"] = roleDigests, text(previous)
		hops = append(hops, hashes)
	}
	outcomeLeaf := hashParts(0x08, digest, previous, encodeUint(journey.Revision), journey.Outcome.Append(nil))
	if ir.Hash(outcomeLeaf) != journey.Outcome.Hash(packet, journey.Revision, ir.Hash{}) {
		t.Error("the outcome leaf differs from the specification's")
	}
	return map[string]any{
		"header": text(packet.Header), "payload_hash": text(payloadHash[:]), "message_digest": text(digest), "attempt": text(packet.Attempt.Append(nil)),
		"attempt_hash": text(attemptHash), "hops": hops, "outcome": text(journey.Outcome.Append(nil)), "outcome_leaf": text(outcomeLeaf),
		"checkpoint": text(journey.Checkpoint.Encode()), "checkpoint_digest": journey.Checkpoint.Hash(network),
	}
}
