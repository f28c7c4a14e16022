// Package lightclient authenticates a checkpoint by the certificate of its ledger's validators, and
// freezes a link whose validators sign conflicting checkpoints.
package lightclient

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// Name is the protocol's name in the registry.
const Name = registry.SettlementProtocol

// version is the first byte of transactions and stored records.
const version = 1

// Protocol implements protocol.Protocol. A settlement link has no state and never freezes, because
// it has no registry record with which an operator could lift the freeze.
type Protocol struct{}

// EncodeEvidence encodes the validators' signatures of the checkpoint digest.
func EncodeEvidence(certificate ir.Quorum) []byte { return certificate.Append(nil) }

// Name implements protocol.Protocol.
func (Protocol) Name() string { return Name }

// Roles implements protocol.Protocol.
func (Protocol) Roles() []protocol.Role { return nil }

// DefaultWindow implements protocol.Protocol.
func (Protocol) DefaultWindow() ir.Duration { return 0 }

// DecodeEvidence implements protocol.Protocol.
func (Protocol) DecodeEvidence(profile *registry.Profile, checkpointDigest ir.Hash, evidence []byte) ([]protocol.Attestation, *ir.Error) {
	quorum, err := ir.DecodeQuorum(evidence)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "light client evidence: %v", err)
	}
	return []protocol.Attestation{{KeySet: profile.Validators, Digest: checkpointDigest, Quorum: quorum}}, nil
}

// CheckDelivery implements protocol.Protocol.
func (Protocol) CheckDelivery(link *protocol.Link, _ ir.Checkpoint) *ir.Error {
	if link.Profile.ID.IsSettlement() {
		return nil
	}
	return loadState(link).checkFrozen()
}

// AcceptDelivery implements protocol.Protocol.
func (Protocol) AcceptDelivery(link *protocol.Link, checkpoint ir.Checkpoint) *ir.Error {
	if link.Profile.ID.IsSettlement() {
		return nil
	}
	current := loadState(link)
	switch {
	case checkpoint == current.last:
		return nil
	case checkpoint.Height < current.last.Height || areConflicting(current.last, checkpoint):
		// Batches are in height order, so a lower height contradicts the last checkpoint too.
		return current.freeze(link, current.last, checkpoint)
	}
	current.last = checkpoint
	current.save(link)
	return nil
}

// Query implements protocol.Protocol.
func (Protocol) Query(*protocol.Link, []byte) ([]byte, *ir.Error) {
	return nil, ir.Errorf(ir.CodeInvalidArgument, "the light client protocol has no queries")
}

// GetStatus implements protocol.Protocol.
func (Protocol) GetStatus(link *protocol.Link) protocol.LinkStatus {
	current := loadState(link)
	return protocol.LinkStatus{
		Blocked:      current.frozenReason,
		BlockedSince: current.frozenAt,
		Counters:     map[string]uint64{"freezes": current.freezeCount},
	}
}
