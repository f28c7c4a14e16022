package verifier

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// AttachRegistry completes a proof that has its certificate: it sets Version and Revisions to what a
// verifier with only the manifest needs of current. That is format version 2, unless a revision that
// the proof depends on has version 1. Every error is an *ir.Error.
func AttachRegistry(current *registry.Registry, protocols protocol.Set, proof *ir.Proof) error {
	keysByRevision, decidingNumber := map[uint64][]registry.EntryKey{}, uint64(0)
	if proof.Journey != nil {
		keys, err := listJourneyKeys(current, protocols, proof.Journey)
		if err != nil {
			return err
		}
		decidingNumber = proof.Journey.Revision
		keysByRevision[decidingNumber] = keys
	}
	keys := ListCertificateKeys(current, proof.GetStatement(), proof.Certificate)
	lastNumber := current.FindRevision(decidingNumber, keys)
	keysByRevision[lastNumber] = append(keysByRevision[lastNumber], keys...)
	if excerpts, ok := current.BuildExcerpts(keysByRevision); ok {
		proof.Version, proof.Revisions = ir.ProofVersion, excerpts
	} else {
		proof.Version, proof.Revisions = ir.Version, current.Revisions()[:lastNumber:lastNumber]
	}
	return nil
}

// ListCertificateKeys returns the keys of the entries that the certificate of statement, a checkpoint
// or a status, is checked with.
func ListCertificateKeys(
	current *registry.Registry, statement ir.Statement, certificate ir.Quorum,
) (keys []registry.EntryKey) {
	var signer ir.LedgerID
	switch statement := statement.(type) {
	case ir.Checkpoint:
		signer = statement.Ledger
		keys = append(keys, registry.NewLedgerKey(signer))
	case ir.Status:
		signer = statement.GetSigner()
		keys = append(keys, registry.NewLedgerKey(statement.ID.Source), registry.NewLedgerKey(statement.ID.Destination))
	}
	if validators := current.GetValidators(signer); validators != nil {
		keys = append(keys, registry.NewEpochKey(validators.Name, certificate.Epoch))
	}
	return keys
}

// listJourneyKeys returns the keys of the entries that the chain rules read. It skips what does not
// resolve, which those rules refuse.
func listJourneyKeys(
	current *registry.Registry, protocols protocol.Set, journey *ir.Journey,
) ([]registry.EntryKey, error) {
	if journey.Revision > current.Revision() {
		return nil, ir.Errorf(ir.CodeInvalidRevision,
			"the outcome was decided at revision %d, and the registry is at %d",
			journey.Revision, current.Revision())
	}
	packet, header, err := decodePacket(current.Network(), journey)
	if err != nil {
		return nil, err
	}
	keys := []registry.EntryKey{registry.NewLedgerKey(header.ID.Source), registry.NewLedgerKey(header.ID.Destination)}
	for _, hop := range packet.Hops() {
		profile := current.GetProfile(hop.Link)
		if profile == nil || protocols[profile.Link.Protocol] == nil {
			continue
		}
		keys = append(keys, registry.NewLedgerKey(profile.From.ID), registry.NewLedgerKey(profile.To.ID))
		if !hop.Link.IsSettlement() {
			keys = append(keys, registry.NewLinkKey(hop.Link), registry.NewApplicationKey(header.ID.Application))
		}
		attestations, _ := protocols[profile.Link.Protocol].DecodeEvidence(profile, hop.SignedDigest, hop.Evidence)
		for _, attestation := range attestations {
			if attestation.KeySet != nil {
				keys = append(keys, registry.NewEpochKey(attestation.KeySet.Name, attestation.Quorum.Epoch))
			}
		}
	}
	return keys, nil
}
