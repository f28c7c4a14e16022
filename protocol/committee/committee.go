// Package committee authenticates a checkpoint by the signatures of a threshold of attestors.
package committee

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// Names in the registry.
const (
	Name         = "committee"
	RoleAttestor = "attestor"
)

// Protocol implements protocol.Protocol. It keeps no link state.
type Protocol struct{}

// EncodeEvidence encodes the attestors' signatures of ir.HashForRole(RoleAttestor, checkpoint digest).
func EncodeEvidence(attestors ir.Quorum) []byte { return attestors.Append(nil) }

// Name implements protocol.Protocol.
func (Protocol) Name() string { return Name }

// Roles implements protocol.Protocol.
func (Protocol) Roles() []protocol.Role {
	return []protocol.Role{{Name: RoleAttestor, DefaultSize: 7, DefaultThreshold: 5}}
}

// DefaultWindow implements protocol.Protocol.
func (Protocol) DefaultWindow() ir.Duration { return 0 }

// DecodeEvidence implements protocol.Protocol.
func (Protocol) DecodeEvidence(profile *registry.Profile, checkpointDigest ir.Hash, evidence []byte) ([]protocol.Attestation, *ir.Error) {
	quorum, err := ir.DecodeQuorum(evidence)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "committee evidence: %v", err)
	}
	return []protocol.Attestation{{
		KeySet: profile.KeySets[RoleAttestor],
		Digest: ir.HashForRole(RoleAttestor, checkpointDigest),
		Quorum: quorum,
	}}, nil
}

// CheckDelivery implements protocol.Protocol.
func (Protocol) CheckDelivery(*protocol.Link, ir.Checkpoint) *ir.Error { return nil }

// AcceptDelivery implements protocol.Protocol.
func (Protocol) AcceptDelivery(*protocol.Link, ir.Checkpoint) *ir.Error { return nil }

// DecodeTransaction implements protocol.Protocol.
func (Protocol) DecodeTransaction(ir.Hash, *registry.Profile, []byte) (protocol.Transaction, *ir.Error) {
	return nil, ir.Errorf(ir.CodeMalformed, "the committee protocol has no transactions")
}

// Query implements protocol.Protocol.
func (Protocol) Query(*protocol.Link, []byte) ([]byte, *ir.Error) {
	return nil, ir.Errorf(ir.CodeInvalidArgument, "the committee protocol has no queries")
}

// GetStatus implements protocol.Protocol.
func (Protocol) GetStatus(*protocol.Link) protocol.LinkStatus { return protocol.LinkStatus{} }
