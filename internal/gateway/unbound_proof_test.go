package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/verifier"
)

// For the destination, the forged message equals one that the source has lost in an undetected rollback.
func TestConflictProofWithoutADigestIsRefusedByID(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.forgeHubMessages(1, 1, 1)
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(ir.Minute)
	id := f.alpha.Send(1, newHubSend(""))[0]
	f.Settle(ir.Minute)
	expectEqual(t, "the verdict of the first message with the ID", f.Verify(f.Prove(id)).Outcome.Verdict, ir.VerdictExecuted)
	proof := &ir.Proof{Status: &ir.Status{ID: id, Verdict: ir.VerdictIDConflict, BySource: true}}
	f.expectEndorsed(*proof.Status, true)
	proof.Certificate = f.certify(alpha, proof.GetStatement())
	expectEqual(t, "the error of AttachRegistry", verifier.AttachRegistry(f.Registry, standard.NewSet(), proof), nil)
	expected := verifier.Expectation{ID: f.Registry.FormatMessageID(id)}
	_, err := verifier.VerifyMessageProof(f.Registry.Genesis(), standard.NewSet(), proof, expected)
	expectEqual(t, "the code of the check by ID", ir.GetCode(err), ir.CodeInvalidOutcome)
	expected.AllowsUnbound = true
	_, err = verifier.VerifyMessageProof(f.Registry.Genesis(), standard.NewSet(), proof, expected)
	expectEqual(t, "the error with AllowsUnbound", err, nil)
}
