package verifier_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

var (
	protocols    = standard.NewSet()
	isExhaustive = flag.Bool("exhaustive", false, "change each byte of the long proofs to three values instead of one; takes a minute of CPU")
)

func verifyBinary(trusted *registry.Registry, encoded []byte) (*verifier.Report, error) {
	return verifyMessageBinary(trusted, encoded, verifier.Expectation{})
}

func verifyMessageBinary(trusted *registry.Registry, encoded []byte, expected verifier.Expectation) (*verifier.Report, error) {
	proof, err := ir.DecodeProof(encoded)
	if err != nil {
		return nil, err
	}
	return verifier.VerifyMessageProof(trusted, protocols, proof, expected)
}

func TestValidProofsVerify(t *testing.T) {
	genesis := forgetest.New(t).Registry
	for _, test := range forgetest.ListValidCases(t) {
		report, err := verifyMessageBinary(genesis, test.Proof.Encode(), test.Expected)
		if err != nil {
			t.Errorf("%s: %v", test.Name, err)
			continue
		}
		isStatus := test.Proof.Status != nil
		if (report.Kind == verifier.KindStatus) != isStatus || (len(report.Hops) == 0) != isStatus || len(report.Warnings) > 0 {
			t.Errorf("%s: kind %s, %d hops, warnings %q", test.Name, report.Kind, len(report.Hops), report.Warnings)
		}
	}
}

func TestReportDescribesEveryHop(t *testing.T) {
	n := forgetest.New(t)
	report, err := verifier.VerifyProof(n.Registry, protocols, n.Prove(n.Send(forgetest.NewMessage(3)), ir.VerdictExecuted, 0))
	n.Check(err)
	expected := []verifier.HopReport{
		{From: "a", To: "b", Protocol: "committee", Threshold: 5, ReceivedAt: forgetest.Start + 100},
		{From: "b", To: "c", Protocol: "light_client", Threshold: 3, ReceivedAt: forgetest.Start + 200},
		{From: "c", To: "d", Protocol: "optimistic", Threshold: 2, ReceivedAt: forgetest.Start.Add(300 + forgetest.Window)},
	}
	if !slices.Equal(report.Hops, expected) || n.Registry.FormatMessageID(report.ID) != "a/d/inbox/7" || string(report.Packet.Payload) != "hello" {
		t.Fatalf("got message %v with hops %v", report.ID, report.Hops)
	}
}

func TestInvalidProofsNameTheRuleAndTheHop(t *testing.T) {
	genesis := forgetest.New(t).Registry
	for _, test := range forgetest.ListInvalidCases(t) {
		known, err := genesis.ApplyAll(test.Known)
		if err != nil {
			t.Fatal(err)
		}
		err = verifyInput(known, test.Input, test.Expected)
		if refusal := ir.AsError(err, ir.CodeInternal); refusal == nil || refusal.Code != test.Code || refusal.Hop != test.Hop {
			t.Errorf("%s: got %v, expected %s at hop %d", test.Name, err, test.Code, test.Hop)
		}
	}
	for _, proof := range []*ir.Proof{nil, {}, {Journey: &ir.Journey{}, Status: &ir.Status{}}, {Journey: &ir.Journey{}}} {
		if _, err := verifier.VerifyProof(genesis, protocols, proof); ir.GetCode(err) != ir.CodeMalformed {
			t.Errorf("proof %+v gives %v", proof, err)
		}
	}
}

func TestEverySingleByteChangeFails(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	genesis := forgetest.New(t).Registry
	names := []string{"executed_1_hops", "executed_2_hops", "executed_3_hops", "executed_4_hops", "expired_by_settlement", "cancelled", "status", "certified_at_later_revision", "status_after_revision"}
	names = append(names, "after_handovers", "over_added_records", "status_with_digest", "status_by_source",
		"status_by_source_with_digest", "after_revision_of_version_1", "whole_revisions")
	cases := forgetest.ListValidCases(t)
	for _, name := range names {
		test := cases[slices.IndexFunc(cases, func(c forgetest.Case) bool { return c.Name == name })]
		encoded := test.Proof.Encode()
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			altered := bytes.Clone(encoded)
			for index, original := range encoded {
				values := []byte{original ^ 1, original ^ 0x80, original + 2}
				if len(encoded) > 600 && !*isExhaustive {
					values = values[index%len(values):][:1]
				}
				for _, value := range values {
					altered[index] = value
					if _, err := verifyMessageBinary(genesis, altered, test.AdaptExpectation(genesis, altered)); err == nil {
						t.Errorf("the proof verifies with byte %d changed from %#x to %#x", index, original, value)
					}
				}
				altered[index] = original
				if _, err := verifyMessageBinary(genesis, encoded[:index], test.Expected); err == nil {
					t.Errorf("the proof verifies when truncated to %d bytes", index)
				}
			}
		})
	}
}

func TestLaterRevisionsFlagRetiredKeys(t *testing.T) {
	for name, test := range map[string]struct {
		keySet     string
		validUntil ir.Time
		warning    string
	}{
		"revoked hop":         {"a-attestor", 0, "hop 1: epoch 1 of key set a-attestor is revoked"},
		"revoked certificate": {"c-validator", 0, "outcome: epoch 1 of key set c-validator is revoked"},
		"ended before":        {"b-validator", forgetest.Start, "hop 2: epoch 1 of key set b-validator ended"},
		"ended afterwards":    {"b-validator", forgetest.Deadline, ""},
		"unrelated keys":      {"e-validator", 0, ""},
	} {
		n := forgetest.New(t)
		proof := n.Prove(n.Send(forgetest.NewMessage(2)), ir.VerdictExecuted, 0)
		n.Rotate(test.validUntil, test.keySet)
		report, err := verifier.VerifyProof(n.Registry, protocols, proof)
		n.Check(err)
		if warnings := strings.Join(report.Warnings, "\n"); !strings.HasPrefix(warnings, test.warning) || (warnings == "") != (test.warning == "") {
			t.Errorf("%s: got warnings %q, expected %q", name, warnings, test.warning)
		}
	}
}

func TestCertificateRevokedByAnEmbeddedRevisionFails(t *testing.T) {
	n := forgetest.New(t)
	proof := n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
	n.Rotate(0, "b-validator")
	excerpts, _ := n.Registry.BuildExcerpts(map[uint64][]registry.EntryKey{1: {registry.NewEpochKey("b-validator", 1)}})
	for version, revisions := range map[byte][][]byte{1: n.Registry.Revisions(), 2: excerpts} {
		proof.Version, proof.Revisions = version, revisions
		_, err := verifier.VerifyProof(n.Registry.Genesis(), protocols, proof)
		if ir.GetCode(err) != ir.CodeInactiveProfile {
			t.Errorf("format version %d gives %v", version, err)
		}
	}
}

func TestForkedRevisionsAreRefused(t *testing.T) {
	fork, known := forgetest.New(t), forgetest.New(t)
	fork.Rotate(0, "d-validator")
	known.Rotate(0, "e-validator")
	proof := fork.Prove(fork.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)
	_, err := verifier.VerifyProof(known.Registry.Genesis(), protocols, proof)
	fork.Check(err)
	if _, err := verifier.VerifyProof(known.Registry, protocols, proof); ir.GetCode(err) != ir.CodeInvalidRevision {
		t.Fatalf("got %v", err)
	}
}

// FuzzVerifyProof checks that only the proofs that were signed verify.
func FuzzVerifyProof(f *testing.F) {
	genesis, statements := forgetest.New(f).Registry, map[string]bool{}
	for _, test := range forgetest.ListValidCases(f) {
		f.Add(test.Proof.Encode())
		statements[string(test.Proof.GetStatement().Encode())] = true
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		report, err := verifyBinary(genesis, encoded)
		if err != nil {
			return
		}
		status := ir.Status{
			ID: report.ID, Verdict: report.Outcome.Verdict, Digest: report.Digest, BySource: report.BySource,
		}
		if !statements[string(report.Checkpoint.Encode())] && !statements[string(status.Encode())] {
			t.Fatalf("a proof of an unsigned statement verifies: %x", encoded)
		}
	})
}

// BenchmarkVerifyProof decodes and verifies without any cached key or signature.
func BenchmarkVerifyProof(b *testing.B) {
	n := forgetest.New(b)
	for hopCount := 1; hopCount <= ir.MaxHops; hopCount++ {
		encoded := n.Prove(n.Send(forgetest.NewMessage(hopCount)), ir.VerdictExecuted, 0).Encode()
		b.Run(fmt.Sprintf("hops=%d", hopCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := verifyBinary(n.Registry, encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "proof-bytes")
		})
	}
}
