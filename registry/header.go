package registry

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// revisionHeader is the part of a revision that a proof needs. The operators sign it in place of
// the body, so it can be verified without the body and without the earlier revisions.
type revisionHeader struct {
	number   uint64
	bodyHash ir.Hash
	// operators, unless nil, sign the revisions after this one: the revision is a handover.
	operators *Epoch
	// revision is nil in an excerpt.
	revision *Revision
	// tree is the change tree after the revision.
	tree *treeNode
	// digest is what quorum signs. It is zero in format version 1, which signs only the body.
	digest ir.Hash
	quorum ir.Quorum
}

func newRevisionHeader(revision *Revision, body []byte) *revisionHeader {
	return &revisionHeader{number: revision.Number, bodyHash: sha256.Sum256(body), operators: revision.Operators, revision: revision}
}

func (h *revisionHeader) appendFields(buffer []byte) []byte {
	return appendSigners(append(wire.AppendUint(buffer, h.number), h.bodyHash[:]...), h.operators)
}

func (h *revisionHeader) computeDigest(network, root ir.Hash) ir.Hash {
	return ir.HashForRole("revision", sha256.Sum256(h.appendFields(slices.Concat(network[:], root[:]))))
}

func (h *revisionHeader) isRootSigned() bool { return h.digest != ir.Hash{} }

// checkSignatures fails unless operators signed the revision.
func (h *revisionHeader) checkSignatures(operators *Epoch) error {
	digest := h.digest
	if !h.isRootSigned() {
		digest = ir.HashForRole("operator", h.bodyHash)
	}
	if !operators.isSignedBy(digest, h.quorum) {
		return ir.Errorf(ir.CodeUnauthorized, "revision %d lacks valid signatures of %d operators",
			h.number, operators.Threshold)
	}
	return nil
}

// isSignedBy reports whether quorum is a signature of digest by the operators e.
func (e *Epoch) isSignedBy(digest ir.Hash, quorum ir.Quorum) bool {
	checks, err := e.AppendChecks(nil, digest, quorum)
	return err == nil && quorum.Epoch == 0 && !slices.Contains(signature.NewVerifier(0).VerifyBatch(checks), false)
}

// getHeader returns the header of the revision with number. That of the manifest is zero.
func (r *Registry) getHeader(number uint64) *revisionHeader {
	if number == 0 {
		return &revisionHeader{}
	}
	return r.headers[number-1]
}

// GetRevisionDigest returns the digest that outcomes under this registry bind. It is zero for the
// manifest and after a revision of format version 1.
func (r *Registry) GetRevisionDigest() ir.Hash { return r.revisionDigest }

// extendTree enters the entries of changes into the change tree.
func (m *merger) extendTree(changes *Records) {
	keys := listEntryKeys(changes)
	if len(keys) == 0 {
		return
	}
	changed := &Registry{keySets: map[string]*KeySet{}, applications: map[string]*Application{}}
	for _, ledger := range changes.Ledgers {
		changed.ledgers.set(ledger.ID, &ledger)
	}
	for _, link := range changes.Links {
		changed.profiles.set(link.ID, &Profile{Link: &link})
	}
	for _, keySet := range changes.KeySets {
		changed.keySets[keySet.Name] = &keySet
	}
	for _, application := range changes.Applications {
		changed.applications[application.Name] = &application
	}
	for _, key := range keys {
		previous, isChanged := m.entries[key]
		if !isChanged {
			previous = m.base.encodeEntry(key)
		}
		if entry := changed.encodeEntry(key); !bytes.Equal(entry, previous) {
			m.entries[key], m.tree = entry, m.tree.insertLeaf(newLeaf(key, entry), 0)
		}
	}
}
