package forgetest

import (
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// AdaptExpectation returns c.Expected with the ID and the digest of altered, which is an edit of c's proof in either
// format. Only the proof's signatures can then refuse an edit of those fields.
func (c *Case) AdaptExpectation(genesis *registry.Registry, altered []byte) verifier.Expectation {
	if c.Expected == (verifier.Expectation{}) {
		return c.Expected
	}
	proof, err := proofjson.Parse(genesis, altered)
	if err != nil || proof.Status == nil {
		return c.Expected
	}
	adapted := c.Expected
	adapted.ID, adapted.Digest = genesis.FormatMessageID(proof.Status.ID), proof.Status.Digest
	return adapted
}
