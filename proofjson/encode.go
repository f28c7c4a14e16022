package proofjson

import (
	"encoding/json"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// Encode returns the indented JSON form of proof, with a final newline. The registry trusted is the
// network's, at any revision. Encode does not verify the proof.
func Encode(trusted *registry.Registry, proof *ir.Proof) ([]byte, error) {
	document, err := buildDocument(trusted, proof)
	if err != nil {
		return nil, err
	}
	encoded, err := json.MarshalIndent(document, "", "  ")
	return append(encoded, '\n'), err
}

// copyList returns a non-nil copy of list, which JSON encodes as empty instead of null.
func copyList[T any](list []T) []T { return append([]T{}, list...) }

func buildDocument(trusted *registry.Registry, proof *ir.Proof) (any, error) {
	contents, err := verifier.OpenProof(trusted, proof)
	if err != nil {
		return nil, err
	}
	current, id := contents.Registry, contents.ID
	head := envelope{Version: max(proof.Version, 1), Kind: contents.Kind, Network: hash(current.Network())}
	names := identity{
		ID:          current.FormatMessageID(id),
		Source:      current.GetLedgerName(id.Source),
		Destination: current.GetLedgerName(id.Destination),
		Application: id.Application,
		Sequence:    counter(id.Sequence),
	}
	decided := decision{Status: contents.Outcome.Verdict.GetStatus(), Verdict: contents.Outcome.Verdict.String()}
	signed := certificate{Epoch: proof.Certificate.Epoch, Signers: proof.Certificate.Signers, Signatures: [][]byte{}}
	for _, signature := range proof.Certificate.Signatures {
		signed.Signatures = append(signed.Signatures, signature[:])
	}
	if contents.Kind == verifier.KindStatus {
		return &statusDocument{
			envelope:  head,
			Message:   statusMessage{identity: names, Digest: hash(contents.Digest)},
			Hops:      []hop{},
			Outcome:   statusOutcome{decision: decided, BySource: contents.BySource, Certificate: signed},
			Revisions: copyList(proof.Revisions),
		}, nil
	}
	hops, err := buildHops(contents)
	if err != nil {
		return nil, err
	}
	packet, journey := contents.Packet, proof.Journey
	return &journeyDocument{
		envelope: head, Message: buildMessage(names, &contents.Header, packet),
		Attempt: attempt{
			Number:  counter(packet.Attempt.Number),
			Kind:    packet.Attempt.Kind.String(),
			Path:    copyList(packet.Attempt.Path.Links()),
			Settled: counter(packet.Attempt.Settled),
			Hash:    hash(packet.Attempt.Hash(packet.Digest)),
		},
		Hops: hops,
		Outcome: outcome{
			decision:    decided,
			Result:      copyList(journey.Outcome.Result),
			Revision:    counter(journey.Revision),
			Checkpoint:  buildCheckpoint(current, contents.Checkpoint),
			MerkleProof: journey.OutcomeProof,
			Certificate: signed,
		},
		Revisions: copyList(proof.Revisions),
	}, nil
}

func buildMessage(names identity, header *ir.Header, packet *ir.Packet) message {
	rules := policy(header.Policy)
	rules.Protocols, rules.ExcludedLedgers = copyList(rules.Protocols), copyList(rules.ExcludedLedgers)
	return message{
		identity:        names,
		Sender:          header.Sender,
		Channel:         header.Channel,
		ChannelSequence: counter(header.ChannelSequence),
		Deadline:        header.Deadline,
		Policy:          rules,
		Extension: headerExtension{
			ApplicationVersion: header.Extension.ApplicationVersion,
			Predecessor:        counter(header.Extension.Predecessor),
			PredecessorDigest:  hash(header.Extension.PredecessorDigest),
		},
		Payload:     copyList(packet.Payload),
		PayloadHash: hash(packet.PayloadHash),
		Digest:      hash(packet.Digest),
	}
}

func buildCheckpoint(current *registry.Registry, source ir.Checkpoint) checkpoint {
	return checkpoint{
		Ledger: current.GetLedgerName(source.Ledger),
		Height: counter(source.Height),
		Time:   source.Time,
		Root:   hash(source.Root),
		Digest: hash(source.Hash(current.Network())),
	}
}

func buildHops(contents *verifier.Contents) ([]hop, error) {
	packet, hops := contents.Packet, []hop{}
	receipts := packet.ComputeReceipts()
	for index, passed := range packet.Hops() {
		link := contents.DecisionRegistry.GetProfile(passed.Link)
		if link == nil {
			return nil, ir.Errorf(ir.CodeUnknownLink, "link %d is unknown at registry revision %d",
				passed.Link, contents.DecisionRegistry.Revision()).AtHop(index)
		}
		description := profile{
			Settlement:      passed.Link.IsSettlement(),
			ChallengeWindow: link.Link.ChallengeWindow,
			Validators:      link.Validators.Name,
			KeySets:         map[string]string{},
		}
		for role, keySet := range link.KeySets {
			description.KeySets[role] = keySet.Name
		}
		hops = append(hops, hop{
			From:          link.From.Name,
			To:            link.To.Name,
			Protocol:      link.Link.Protocol,
			Link:          passed.Link,
			BatchSequence: counter(passed.Sequence),
			Profile:       description,
			Checkpoint:    buildCheckpoint(contents.Registry, passed.Checkpoint),
			MerkleProof:   packet.AppendHopProof(nil, index),
			Evidence:      copyList(passed.Evidence),
			ReceivedAt:    passed.ReceivedAt,
			Receipt:       hash(receipts[index]),
		})
	}
	return hops, nil
}
