package proofjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// document is a *journeyDocument or a *statusDocument.
type document interface {
	// openRevisions returns the registry at the last of the revisions.
	openRevisions(genesis *registry.Registry) (*registry.Registry, error)
	// buildProof builds the proof from the fields that are not derived.
	buildProof(embedded *registry.Registry) (*ir.Proof, *ir.Error)
}

// Parse decodes a proof in the JSON or the binary form, and checks the JSON form's derived fields.
// The registry trusted is the network's, at any revision. Parse checks no evidence: pass the result
// to verifier.VerifyProof. Every error is an *ir.Error.
func Parse(trusted *registry.Registry, encoded []byte) (*ir.Proof, error) {
	if len(encoded) > MaxSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "the proof has more than %d bytes", MaxSize)
	}
	text := jsontree.TrimByteOrderMark(encoded)
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		proof, err := ir.DecodeProof(encoded)
		if err != nil {
			return nil, ir.Errorf(ir.CodeMalformed, "the input is neither a JSON object in UTF-8 nor a binary proof: %v", err)
		}
		return proof, nil
	}
	actual, err := jsontree.Parse(text)
	if err != nil {
		return nil, err
	}
	if err := jsontree.CheckSurrogates(text); err != nil {
		return nil, ir.AsError(err, ir.CodeMalformed)
	}
	decoded, err := decodeDocument(trusted.Network(), text, actual)
	if err != nil {
		return nil, err
	}
	embedded, err := decoded.openRevisions(trusted.Genesis())
	if err != nil {
		return nil, err
	}
	proof, refusal := decoded.buildProof(embedded)
	if refusal != nil {
		return nil, refusal
	}
	// The binary decoder enforces the bounds of every field.
	if proof, err = ir.DecodeProof(proof.Encode()); err != nil {
		return nil, ir.AsError(err, ir.CodeMalformed)
	}
	expected, err := buildDocument(embedded, proof)
	if err == nil {
		err = compareWithDocument(actual, expected, ir.CodeBrokenChain, "the proof's other fields give")
	}
	if err != nil {
		return nil, err
	}
	return proof, nil
}

// decodeDocument decodes text, whose tree is actual, and refuses unknown, missing and
// non-canonical fields, all of which encoding/json would accept.
func decodeDocument(network ir.Hash, text []byte, actual *jsontree.Node) (decoded document, err error) {
	if version := actual.GetScalar("version"); version != json.Number("1") && version != json.Number("2") {
		return nil, ir.Errorf(ir.CodeMalformed, "the proof's version is %s, expected 1 or 2",
			jsontree.FormatScalar(version))
	}
	switch kind := actual.GetScalar("kind"); kind {
	case string(verifier.KindJourney):
		decoded = &journeyDocument{}
	case string(verifier.KindStatus):
		decoded = &statusDocument{}
	default:
		return nil, ir.Errorf(ir.CodeMalformed, "the proof's kind is %s, expected %q or %q",
			jsontree.FormatScalar(kind), verifier.KindJourney, verifier.KindStatus)
	}
	// encoding/json skips a value of the wrong type, which the comparison then locates.
	decodeErr := json.Unmarshal(text, decoded)
	if err := compareWithDocument(actual, decoded, ir.CodeMalformed, ""); err != nil {
		return nil, err
	}
	if decodeErr != nil {
		return nil, ir.AsError(decodeErr, ir.CodeMalformed)
	}
	if claimed := actual.GetScalar("network"); claimed != network.String() {
		return nil, ir.Errorf(ir.CodeWrongEndpoint, "the proof is of network %s and the manifest of %s; pass the manifest of the proof's network", claimed, network)
	}
	return decoded, nil
}

func (d *statusDocument) openRevisions(genesis *registry.Registry) (*registry.Registry, error) {
	_, last, err := verifier.OpenRevisions(genesis, d.Version, d.Revisions, 0)
	return last, err
}

func (d *journeyDocument) openRevisions(genesis *registry.Registry) (*registry.Registry, error) {
	_, last, err := verifier.OpenRevisions(genesis, d.Version, d.Revisions, uint64(d.Outcome.Revision))
	return last, err
}

func (d *statusDocument) buildProof(embedded *registry.Registry) (*ir.Proof, *ir.Error) {
	id, idErr := d.Message.resolve(embedded)
	verdict, verdictErr := parseEnum("outcome.verdict", d.Outcome.Verdict, ir.VerdictIDConflict)
	quorum, quorumErr := d.Outcome.Certificate.buildQuorum()
	status := &ir.Status{ID: id, Verdict: verdict, Digest: ir.Hash(d.Message.Digest), BySource: d.Outcome.BySource}
	proof := &ir.Proof{Version: d.Version, Revisions: d.Revisions, Status: status, Certificate: quorum}
	return proof, ir.AsError(errors.Join(idErr, verdictErr, quorumErr), ir.CodeMalformed)
}

func (d *journeyDocument) buildProof(embedded *registry.Registry) (*ir.Proof, *ir.Error) {
	id, idErr := d.Message.resolve(embedded)
	kind, kindErr := parseEnum("attempt.kind", d.Attempt.Kind, ir.KindAcknowledge)
	verdict, verdictErr := parseEnum("outcome.verdict", d.Outcome.Verdict, ir.VerdictChannelClosed)
	position, positionErr := d.Outcome.Checkpoint.resolve(embedded)
	quorum, quorumErr := d.Outcome.Certificate.buildQuorum()
	hops, hopsErr := d.buildRawHops(embedded)
	if err := errors.Join(idErr, kindErr, hopsErr, verdictErr, positionErr, quorumErr); err != nil {
		return nil, ir.AsError(err, ir.CodeMalformed)
	}
	source := &d.Message
	if extension := source.Extension; extension.ApplicationVersion == 0 && extension.Predecessor != 0 ||
		extension.Predecessor == 0 && extension.PredecessorDigest != (hash{}) {
		return nil, ir.Errorf(ir.CodeMalformed,
			"message.extension has a predecessor without an application_version, or a digest without a predecessor")
	}
	header := ir.Header{
		ID:              id,
		Sender:          source.Sender,
		Channel:         source.Channel,
		ChannelSequence: uint64(source.ChannelSequence),
		Deadline:        source.Deadline,
		Policy:          ir.Policy(source.Policy),
		Extension: ir.HeaderExtension{
			ApplicationVersion: source.Extension.ApplicationVersion,
			Predecessor:        uint64(source.Extension.Predecessor),
			PredecessorDigest:  ir.Hash(source.Extension.PredecessorDigest),
		},
	}
	bundle := ir.RawBundle{Hops: hops, Packets: []ir.RawPacket{{
		Header: header.Append(nil), Payload: source.Payload, HopIndices: []int{0, 1, 2, 3}[:len(hops)],
		Attempt: ir.Attempt{
			Number:  uint64(d.Attempt.Number),
			Kind:    kind,
			Path:    ir.NewPath(d.Attempt.Path...),
			Settled: uint64(d.Attempt.Settled),
		},
	}}}
	return &ir.Proof{Version: d.Version, Revisions: d.Revisions, Certificate: quorum, Journey: &ir.Journey{
		Bundle: bundle.Encode(), Outcome: ir.Outcome{Verdict: verdict, Result: d.Outcome.Result}, Revision: uint64(d.Outcome.Revision),
		Checkpoint: position, OutcomeProof: d.Outcome.MerkleProof,
	}}, nil
}

func (d *journeyDocument) buildRawHops(embedded *registry.Registry) (hops []ir.RawHop, err error) {
	path := d.Attempt.Path
	if len(path) == 0 || len(path) > ir.MaxHops {
		return nil, ir.Errorf(ir.CodeMalformed, "attempt.path has %d links, expected 1 to %d", len(path), ir.MaxHops)
	}
	for index, element := range d.Hops[:min(len(d.Hops), len(path))] {
		if element.Link != path[index] {
			break
		}
		position, err := element.Checkpoint.resolve(embedded)
		if err != nil {
			return nil, ir.AsError(err, ir.CodeMalformed).AtHop(index)
		}
		hops = append(hops, ir.RawHop{
			Link:       element.Link,
			Sequence:   uint64(element.BatchSequence),
			Checkpoint: position,
			ReceivedAt: element.ReceivedAt,
			Evidence:   element.Evidence,
			Proof:      element.MerkleProof,
		})
	}
	switch index := len(hops); {
	case len(d.Hops) != len(path):
		return nil, ir.Errorf(ir.CodeIncompleteChain, "%d receipts for a path of %d hops",
			len(d.Hops), len(path)).AtHop(min(index, ir.MaxHops-1))
	case index < len(path):
		return nil, ir.Errorf(ir.CodeBrokenChain, "the receipt is for %s, the path has %s",
			embedded.FormatLink(d.Hops[index].Link), embedded.FormatLink(path[index])).AtHop(index)
	}
	return hops, nil
}

func resolveLedger(embedded *registry.Registry, name string) (ir.LedgerID, error) {
	ledger := embedded.GetLedgerByName(name)
	if ledger == nil {
		return 0, ir.Errorf(ir.CodeWrongEndpoint, "the registry has no ledger called %.80q", name)
	}
	return ledger.ID, nil
}

func (i *identity) resolve(embedded *registry.Registry) (ir.MessageID, error) {
	source, sourceErr := resolveLedger(embedded, i.Source)
	destination, destinationErr := resolveLedger(embedded, i.Destination)
	return ir.MessageID{
		Stream:   ir.Stream{Source: source, Destination: destination, Application: i.Application},
		Sequence: uint64(i.Sequence),
	}, errors.Join(sourceErr, destinationErr)
}

func (c *checkpoint) resolve(embedded *registry.Registry) (ir.Checkpoint, error) {
	ledger, err := resolveLedger(embedded, c.Ledger)
	return ir.Checkpoint{Ledger: ledger, Height: uint64(c.Height), Time: c.Time}, err
}

func (c *certificate) buildQuorum() (ir.Quorum, error) {
	quorum := ir.Quorum{Epoch: c.Epoch, Signers: c.Signers}
	for _, signed := range c.Signatures {
		if len(signed) != len(ir.Signature{}) {
			return ir.Quorum{}, ir.Errorf(ir.CodeMalformed, "a signature of outcome.certificate has %d bytes, expected 64 bytes", len(signed))
		}
	}
	decoded, err := ir.DecodeQuorum(append(quorum.Append(nil), bytes.Join(c.Signatures, nil)...))
	if err != nil {
		return ir.Quorum{}, ir.Errorf(ir.CodeMalformed, "outcome.certificate needs one signature of 64 bytes per bit of signers: %v", err)
	}
	return decoded, nil
}

// parseEnum returns the value in [1, last] that is called name.
func parseEnum[T interface {
	~uint8
	fmt.Stringer
}](field, name string, last T) (T, error) {
	for value := T(1); value <= last; value++ {
		if value.String() == name {
			return value, nil
		}
	}
	return 0, ir.Errorf(ir.CodeMalformed, "%s has the unknown value %.80q", field, name)
}
