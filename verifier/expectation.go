package verifier

import "github.com/fallowmere/hopgate/ir"

// Expectation names the message that a proof must be of. Take its fields from the send, and never
// from the proof. A zero field is not compared.
type Expectation struct {
	// ID is source/destination/application/sequence.
	ID     string  `json:"id,omitempty"`
	Digest ir.Hash `json:"digest,omitzero"`
	// AllowsUnbound accepts a proof of id_conflict that has no digest. It is of the message that the source had under the
	// ID when it signed, and another message with that ID may have executed.
	AllowsUnbound bool `json:"allowUnbound,omitempty"`
}

// check applies rules M1 to M5 to the contents of a proof whose signatures are valid.
func (e Expectation) check(contents *Contents) *ir.Error {
	id, hasDigest := contents.Registry.FormatMessageID(contents.ID), e.Digest != ir.Hash{}
	switch {
	case e.ID != "" && e.ID != id:
		return ir.Errorf(ir.CodeWrongEndpoint, "the proof is of message %s, expected %.300q", id, e.ID)
	case hasDigest && contents.Digest == ir.Hash{}:
		return ir.Errorf(ir.CodeInvalidOutcome, "the proof binds no digest, expected the digest %s", e.Digest)
	case hasDigest && contents.Digest != e.Digest:
		return ir.Errorf(ir.CodeInvalidOutcome, "the message's digest is %s, expected the digest %s",
			contents.Digest, e.Digest)
	case hasDigest && e.ID == "" && contents.Kind == KindStatus:
		return ir.Errorf(ir.CodeInvalidOutcome,
			"a status proof does not show that its digest belongs to its ID; also give the ID that the send returned")
	case !hasDigest && contents.Digest != ir.Hash{} && contents.Outcome.Verdict == ir.VerdictIDConflict:
		return ir.Errorf(ir.CodeInvalidOutcome,
			"another message with this ID may have executed; give the ID and the digest that the send returned")
	case !e.AllowsUnbound && contents.Digest == ir.Hash{} && contents.Outcome.Verdict == ir.VerdictIDConflict:
		return ir.Errorf(ir.CodeInvalidOutcome, "another message with this ID may have executed, and the proof has no digest "+
			"that tells them apart; get a proof by the digest, or allow an unbound one (--allow-unbound)")
	}
	return nil
}
