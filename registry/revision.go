package registry

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// RevisionVersion is the format version of new revisions. Version 1 has no root.
const RevisionVersion = 2

// maxOperatorsSize exceeds the JSON of the largest set of operators.
const maxOperatorsSize = 16 << 10

// Revision is a change to the records. Its signed form is the version byte, the length-prefixed
// JSON of the Revision, the root of the change tree, and the operators' ir.Quorum with epoch 0.
type Revision struct {
	Number uint64 `json:"number"`
	// Previous is the SHA-256 of the previous signed revision, or the network ID for number 1.
	Previous ir.Hash `json:"previous"`
	// Description says what changes, for people.
	Description string `json:"description"`
	// SignedTerm is the sequencer's term with which the signed description starts, or 0.
	SignedTerm Term `json:"-"`
	Records

	// previousHandover is the signed handover that a move directly follows, or empty.
	previousHandover []byte
}

func (r *Registry) hashLastRevision() ir.Hash {
	if len(r.revisions) == 0 {
		return r.network
	}
	return sha256.Sum256(r.revisions[len(r.revisions)-1])
}

// SignRevision returns the next revision with changes, signed with the operator keys that keyring
// holds. Apply checks it.
func (r *Registry) SignRevision(description string, changes Records, keyring ir.Keyring) ([]byte, error) {
	revision := &Revision{
		Number:      r.Revision() + 1,
		Previous:    r.hashLastRevision(),
		Description: r.formatDescription(changes.Sequencer, changes.PhaseChange.formatPrefix()+description),
		Records:     changes,
	}
	body, err := json.Marshal(revision)
	if err != nil {
		return nil, err
	}
	var root ir.Hash // Invalid changes have none, and Apply refuses them before it compares the root.
	if merged := r.newMerger(); merged.addChanges(&changes) == nil {
		if _, err := merged.build(); err == nil {
			root = merged.tree.getHash()
		}
	}
	quorum, err := r.signAsOperators(newRevisionHeader(revision, body).computeDigest(r.network, root), keyring)
	if err != nil {
		return nil, err
	}
	return quorum.Append(append(wire.AppendBytes([]byte{RevisionVersion}, body), root[:]...)), nil
}

func (r *Registry) signAsOperators(digest ir.Hash, keyring ir.Keyring) (quorum ir.Quorum, err error) {
	operators := r.records.Operators
	for index, key := range operators.Keys {
		if signed, err := keyring.Sign(key, digest); err == nil && len(quorum.Signatures) < operators.Threshold {
			quorum.Add(index, signed)
		}
	}
	if len(quorum.Signatures) < operators.Threshold {
		return quorum, ir.Errorf(ir.CodeUnauthorized, "a revision needs %d operator keys, and %d are available",
			operators.Threshold, len(quorum.Signatures))
	}
	return quorum, nil
}

// decodeSigned splits a signed revision. The header lacks its tree, and root is zero in version 1.
func decodeSigned(network ir.Hash, signed []byte) (_ *Revision, _ *revisionHeader, root ir.Hash, err error) {
	decodeBody := func(body []byte, revision *Revision) error { return jsontree.Decode(body, revision) }
	return splitSigned(network, signed, decodeBody)
}

// decodeSignedFields sets only the fields that AuthenticateRevision and IsSupersededBy need, and builds no value for the others.
func decodeSignedFields(body []byte, revision *Revision) error {
	var fields struct {
		Number      uint64
		Previous    ir.Hash
		Description string
		Operators   json.RawMessage
	}
	if err := json.Unmarshal(body, &fields); err != nil {
		return err
	}
	revision.Number, revision.Previous, revision.Description = fields.Number, fields.Previous, fields.Description
	switch size := len(fields.Operators); {
	case size == 0:
		return nil
	case size > maxOperatorsSize:
		return fmt.Errorf("operators has %d bytes, the limit is %d", size, maxOperatorsSize)
	}
	return json.Unmarshal(fields.Operators, &revision.Operators)
}

// splitSigned is decodeSigned with decodeBody for the JSON.
func splitSigned(
	network ir.Hash, signed []byte, decodeBody func([]byte, *Revision) error,
) (_ *Revision, _ *revisionHeader, root ir.Hash, err error) {
	reader := wire.NewReader(signed)
	hasRoot := reader.VersionUpTo(RevisionVersion) == RevisionVersion
	body := reader.Bytes(ir.MaxRevisionSize - 4096)
	if hasRoot {
		root = reader.Hash()
	}
	revision, quorum := &Revision{}, ir.ReadQuorum(reader)
	if err = reader.Finish(); err == nil {
		err = decodeBody(body, revision)
	}
	if err != nil {
		return nil, nil, root, ir.Errorf(ir.CodeInvalidRevision, "%v", err)
	}
	revision.cutPrefix()
	revision.cutPhaseChange()
	header := newRevisionHeader(revision, body)
	header.quorum = quorum
	if hasRoot {
		header.digest = header.computeDigest(network, root)
	}
	return revision, header, root, nil
}

// DecodeRevision returns the contents of a signed revision without checking its signatures.
func DecodeRevision(signed []byte) (*Revision, error) {
	revision, _, _, err := decodeSigned(ir.Hash{}, signed)
	return revision, err
}

// checkPosition fails unless revision follows the one with lastNumber and lastHash.
func checkPosition(revision *Revision, lastNumber uint64, lastHash ir.Hash) error {
	if revision.Number != lastNumber+1 || revision.Previous != lastHash {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d does not follow this registry's revision %d",
			revision.Number, lastNumber)
	}
	return nil
}

// AuthenticateRevision fails unless signed is installed, or the operators have signed it as the next revision. It
// precedes Apply for an untrusted submitter, because it does not parse the records.
func (r *Registry) AuthenticateRevision(signed []byte) error {
	if slices.ContainsFunc(r.revisions, func(installed []byte) bool { return bytes.Equal(installed, signed) }) {
		return nil
	}
	revision, header, _, err := splitSigned(r.network, signed, decodeSignedFields)
	if err == nil {
		err = checkPosition(revision, r.Revision(), r.hashLastRevision())
	}
	if err != nil {
		return err
	}
	return header.checkSignatures(r.records.Operators)
}

// Apply checks a signed revision and returns the registry after it. It keeps signed.
func (r *Registry) Apply(signed []byte) (*Registry, error) { return r.ApplyAll([][]byte{signed}) }

// ApplyAll applies signed revisions in order, and builds only the last registry. So it does not notice if the operators
// have signed a revision that is invalid by itself together with one that repairs it. No ledger commits the first.
func (r *Registry) ApplyAll(revisions [][]byte) (*Registry, error) {
	if len(revisions) == 0 {
		return r, nil
	}
	headers, roots, err := r.authenticateChain(revisions)
	if err != nil {
		return nil, err
	}
	merged := r.newMerger()
	for _, header := range headers {
		if err := merged.addChanges(&header.revision.Records); err != nil {
			return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d: %v", header.number, err)
		}
		header.tree = merged.tree
	}
	next, err := merged.build()
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d: %v", headers[len(headers)-1].number, err)
	}
	next.revisionDigest, next.moveNumbers, next.handovers = r.revisionDigest, slices.Clip(r.moveNumbers), r.handovers
	for index, header := range headers {
		if err := next.recordRevision(header, roots[index]); err != nil {
			return nil, err
		}
	}
	next.genesis = r.Genesis()
	next.revisions, next.headers = append(r.Revisions(), revisions...), append(slices.Clip(r.headers), headers...)
	return next, nil
}

// authenticateChain decodes revisions, and fails unless they follow r and the operators have signed them. Each binds its
// predecessors by hash, so only the signatures of the handovers and of the last one need a check.
func (r *Registry) authenticateChain(revisions [][]byte) (headers []*revisionHeader, roots []ir.Hash, err error) {
	number, previous, operators := r.Revision(), r.hashLastRevision(), r.records.Operators
	for index, signed := range revisions {
		revision, header, root, err := decodeSigned(r.network, signed)
		if err == nil {
			err = checkPosition(revision, number, previous)
		}
		isLast := index == len(revisions)-1
		if err == nil && (isLast || header.operators != nil) {
			err = header.checkSignatures(operators)
		}
		if err != nil {
			return nil, nil, err
		}
		if !isLast && header.operators != nil {
			if err := checkEpoch(header.operators); err != nil {
				return nil, nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d: operators: %v", header.number, err)
			}
			operators = header.operators
		}
		number, previous, headers, roots = number+1, sha256.Sum256(signed), append(headers, header), append(roots, root)
	}
	return headers, roots, nil
}

// recordRevision checks the signed root of the revision with header, and makes it the last of a registry that is being built.
func (r *Registry) recordRevision(header *revisionHeader, root ir.Hash) error {
	revision := header.revision
	switch {
	case header.isRootSigned() && root != header.tree.getHash():
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d has the root %s, and its records give %s",
			revision.Number, root, header.tree.getHash())
	case !header.isRootSigned() && r.revisionDigest != ir.Hash{}:
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d has format version 1 after a revision of version 2",
			revision.Number)
	}
	r.revisionNumber, r.revisionDigest, r.handovers = header.number, header.digest, r.handovers.applyRevision(revision)
	if revision.Sequencer != nil {
		r.moveNumbers = append(r.moveNumbers, revision.Number)
	}
	return nil
}

// ListDecodedRevisions returns the contents of Revisions.
func (r *Registry) ListDecodedRevisions() []*Revision {
	decoded := make([]*Revision, len(r.headers))
	for index, header := range r.headers {
		decoded[index] = header.revision
	}
	return decoded
}

// Extends reports whether r has every revision of other.
func (r *Registry) Extends(other *Registry) bool {
	count := len(other.revisions) // Each revision binds its predecessors by hash.
	return count == 0 || count <= len(r.revisions) && bytes.Equal(r.revisions[count-1], other.revisions[count-1])
}

// CheckSigners checks that quorum names exactly a threshold of the epoch's members.
func (e *Epoch) CheckSigners(quorum ir.Quorum) *ir.Error {
	switch {
	case len(quorum.Signatures) < e.Threshold:
		return ir.Errorf(ir.CodeBelowThreshold, "%d signatures, the threshold is %d", len(quorum.Signatures), e.Threshold)
	case len(quorum.Signatures) > e.Threshold || quorum.Signers>>len(e.Keys) != 0 || bits.OnesCount32(quorum.Signers) != e.Threshold:
		return ir.Errorf(ir.CodeMalformed, "signer bitmap %b does not name exactly %d of %d members",
			quorum.Signers, e.Threshold, len(e.Keys))
	}
	return nil
}

// AppendChecks appends the signature checks that quorum must pass to sign digest for the epoch. It
// fails unless exactly Threshold members signed, so that evidence has no spare signature.
func (e *Epoch) AppendChecks(checks []signature.Check, digest ir.Hash, quorum ir.Quorum) ([]signature.Check, *ir.Error) {
	if err := e.CheckSigners(quorum); err != nil {
		return checks, err
	}
	checks = slices.Grow(checks, e.Threshold)
	signatures := quorum.Signatures
	for index, key := range e.Keys {
		if quorum.Has(index) {
			checks = append(checks, signature.Check{Key: key, Digest: digest, Signature: signatures[0]})
			signatures = signatures[1:]
		}
	}
	return checks, nil
}
