package registry

import (
	"crypto/sha256"
	"encoding/json"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// Revision is a change to the records. Its signed form is the version byte, the length-prefixed
// JSON of the Revision, and the operators' ir.Quorum with epoch 0.
type Revision struct {
	Number uint64 `json:"number"`
	// Previous is the SHA-256 of the previous signed revision, or the network ID for number 1.
	Previous ir.Hash `json:"previous"`
	// Description says what changes, for people.
	Description string `json:"description"`
	Records
}

func (r *Registry) hashLastRevision() ir.Hash {
	if len(r.revisions) == 0 {
		return r.network
	}
	return sha256.Sum256(r.revisions[len(r.revisions)-1])
}

func hashRevision(body []byte) ir.Hash { return ir.HashForRole("operator", sha256.Sum256(body)) }

// SignRevision returns the next revision with changes, signed with the operator keys that keyring
// holds. Apply checks it.
func (r *Registry) SignRevision(description string, changes Records, keyring ir.Keyring) ([]byte, error) {
	body, err := json.Marshal(Revision{
		Number:      r.Revision() + 1,
		Previous:    r.hashLastRevision(),
		Description: description,
		Records:     changes,
	})
	if err != nil {
		return nil, err
	}
	operators, quorum := r.records.Operators, ir.Quorum{}
	for index, key := range operators.Keys {
		if signed, err := keyring.Sign(key, hashRevision(body)); err == nil && len(quorum.Signatures) < operators.Threshold {
			quorum.Add(index, signed)
		}
	}
	if len(quorum.Signatures) < operators.Threshold {
		return nil, ir.Errorf(ir.CodeUnauthorized, "a revision needs %d operator keys, and %d are available",
			operators.Threshold, len(quorum.Signatures))
	}
	return quorum.Append(wire.AppendBytes([]byte{Version}, body)), nil
}

func splitRevision(signed []byte) (body []byte, quorum ir.Quorum, err error) {
	reader := wire.NewReader(signed)
	reader.Version(Version)
	body, quorum = reader.Bytes(ir.MaxRevisionSize-4096), ir.ReadQuorum(reader)
	return body, quorum, reader.Finish()
}

// DecodeRevision returns the contents of a signed revision without checking its signatures.
func DecodeRevision(signed []byte) (*Revision, error) {
	body, _, err := splitRevision(signed)
	revision := &Revision{}
	if err == nil {
		err = jsontree.Decode(body, revision)
	}
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "%v", err)
	}
	return revision, nil
}

// Apply checks a signed revision and returns the registry after it. It keeps signed.
func (r *Registry) Apply(signed []byte) (*Registry, error) {
	revision, err := DecodeRevision(signed)
	if err != nil {
		return nil, err
	}
	if revision.Number != r.Revision()+1 || revision.Previous != r.hashLastRevision() {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d does not follow this registry's revision %d",
			revision.Number, r.Revision())
	}
	body, quorum, _ := splitRevision(signed) // DecodeRevision checked the encoding
	checks, quorumErr := r.records.Operators.AppendChecks(nil, hashRevision(body), quorum)
	if quorumErr != nil || quorum.Epoch != 0 || slices.Contains(signature.NewVerifier(0).VerifyBatch(checks), false) {
		return nil, ir.Errorf(ir.CodeUnauthorized, "revision %d lacks valid signatures of %d operators",
			revision.Number, r.records.Operators.Threshold)
	}
	records, err := r.merge(&revision.Records)
	var next *Registry
	if err == nil {
		next, err = build(r.network, records, append(r.Revisions(), signed))
	}
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "revision %d: %v", revision.Number, err)
	}
	next.genesis = r.Genesis()
	return next, nil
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

// AppendChecks appends the signature checks that quorum must pass to sign digest for the epoch. It
// fails unless exactly Threshold members signed, so that evidence has no spare signature.
func (e *Epoch) AppendChecks(checks []signature.Check, digest ir.Hash, quorum ir.Quorum) ([]signature.Check, *ir.Error) {
	switch {
	case len(quorum.Signatures) < e.Threshold:
		return checks, ir.Errorf(ir.CodeBelowThreshold, "%d signatures, the threshold is %d", len(quorum.Signatures), e.Threshold)
	case len(quorum.Signatures) > e.Threshold || quorum.Signers>>len(e.Keys) != 0 || bits.OnesCount32(quorum.Signers) != e.Threshold:
		return checks, ir.Errorf(ir.CodeMalformed, "signer bitmap %b does not name exactly %d of %d members",
			quorum.Signers, e.Threshold, len(e.Keys))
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
