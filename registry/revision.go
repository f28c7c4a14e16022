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
	if next, err := r.buildNext(revision); err == nil {
		root = r.extendTree(next, &changes).getHash()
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

// decodeSignedFields sets only the fields that checkSuccessor and IsSupersededBy need, and builds no value for the others.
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

// checkSuccessor fails unless revision is the next one, and the operators have signed it.
func (r *Registry) checkSuccessor(revision *Revision, header *revisionHeader) error {
	if revision.Number != r.Revision()+1 || revision.Previous != r.hashLastRevision() {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d does not follow this registry's revision %d",
			revision.Number, r.Revision())
	}
	return header.checkSignatures(r.records.Operators)
}

// AuthenticateRevision fails unless signed is installed, or the operators have signed it as the next revision. It
// precedes Apply for an untrusted submitter, because it does not parse the records.
func (r *Registry) AuthenticateRevision(signed []byte) error {
	if slices.ContainsFunc(r.revisions, func(installed []byte) bool { return bytes.Equal(installed, signed) }) {
		return nil
	}
	revision, header, _, err := splitSigned(r.network, signed, decodeSignedFields)
	if err != nil {
		return err
	}
	return r.checkSuccessor(revision, header)
}

// Apply checks a signed revision and returns the registry after it. It keeps signed.
func (r *Registry) Apply(signed []byte) (*Registry, error) {
	revision, header, root, err := decodeSigned(r.network, signed)
	if err != nil {
		return nil, err
	}
	if err := r.checkSuccessor(revision, header); err != nil {
		return nil, err
	}
	next, err := r.buildNext(revision)
	if err != nil {
		return nil, err
	}
	header.tree = r.extendTree(next, &revision.Records)
	switch {
	case header.isRootSigned() && root != header.tree.getHash():
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d has the root %s, and its records give %s",
			revision.Number, root, header.tree.getHash())
	case !header.isRootSigned() && r.revisionDigest != ir.Hash{}:
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d has format version 1 after a revision of version 2",
			revision.Number)
	}
	next.genesis, next.revisionNumber, next.revisionDigest = r.Genesis(), header.number, header.digest
	if next.moveNumbers = slices.Clip(r.moveNumbers); revision.Sequencer != nil {
		next.moveNumbers = append(next.moveNumbers, revision.Number)
	}
	next.handovers = r.handovers.applyRevision(revision)
	next.revisions, next.headers = append(r.Revisions(), signed), append(slices.Clip(r.headers), header)
	return next, nil
}

// buildNext returns a registry with the records after revision, and without revisions.
func (r *Registry) buildNext(revision *Revision) (next *Registry, err error) {
	records, err := r.merge(&revision.Records)
	if err == nil {
		next, err = build(r.network, records)
	}
	if err == nil {
		err = r.checkMove(revision.Sequencer, next)
	}
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d: %v", revision.Number, err)
	}
	return next, nil
}

// Extends reports whether r has every revision of other.
func (r *Registry) Extends(other *Registry) bool {
	count := len(other.revisions) // Each revision binds its predecessors by hash.
	return count == 0 || count <= len(r.revisions) && bytes.Equal(r.revisions[count-1], other.revisions[count-1])
}

// ApplyAll applies signed revisions in order.
func (r *Registry) ApplyAll(revisions [][]byte) (next *Registry, err error) {
	next = r
	for _, signed := range revisions {
		if next, err = next.Apply(signed); err != nil {
			return nil, err
		}
	}
	return next, nil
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
