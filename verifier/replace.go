package verifier

import (
	"iter"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// ReplaceInvalidEvidence gives each hop of journey whose own signatures are invalid the evidence of its cover, so
// that the journey verifies by itself. Only a forwarder with stolen keys causes such a hop, and covers is not read
// without one. It fails with ir.CodePruned if covers lacks a hop's cover.
//
// current may be at any revision from the journey's on: an epoch's keys never change, and its status is ignored.
func ReplaceInvalidEvidence(
	current *registry.Registry, protocols protocol.Set, journey *ir.Journey, covers iter.Seq2[*ir.Cover, error],
) *ir.Error {
	v := Verifier{Registry: current, Protocols: protocols, Signatures: signature.NewVerifier(signature.DefaultCacheSize)}
	original, _, decodeErr := decodePacket(v.Registry.Network(), journey)
	if decodeErr != nil {
		return ir.AsError(decodeErr, ir.CodeMalformed)
	}
	if v.hasValidSignatures(original.Hops()...) {
		return nil
	}
	packet := original
	for index, hop := range original.Hops() {
		if !v.hasValidSignatures(hop) {
			extended, err := v.extendHop(hop, covers)
			if err != nil {
				return err.AtHop(index)
			}
			packet = packet.WithHop(index, extended)
		}
	}
	journey.Bundle = ir.EncodeBundle([]*ir.Packet{packet})
	return nil
}

func (v Verifier) extendHop(hop *ir.Hop, covers iter.Seq2[*ir.Cover, error]) (*ir.Hop, *ir.Error) {
	for cover, err := range covers {
		if err != nil {
			return nil, ir.AsError(err, ir.CodeInternal)
		}
		if extended := cover.Extend(v.Registry.Network(), hop); extended != nil && v.hasValidSignatures(extended) {
			return extended, nil
		}
	}
	return nil, ir.Errorf(ir.CodePruned,
		"the hop's signatures are invalid, and the history record with its cover is pruned")
}

// hasValidSignatures reports whether hops have the valid signatures that they need. It skips a hop without a layout,
// whose signatures the destination has verified.
func (v Verifier) hasValidSignatures(hops ...*ir.Hop) bool {
	batch := v.NewBatch(0)
	var results []*Result
	for _, hop := range hops {
		if hop.Layout.Count == 0 {
			continue
		}
		profile := v.Registry.GetProfile(hop.Link)
		if profile == nil || v.Protocols[profile.Link.Protocol] == nil {
			return false
		}
		result, rules := &Result{}, v.Protocols[profile.Link.Protocol]
		result.attestations, result.Err = rules.DecodeEvidence(profile, hop.SignedDigest, hop.Evidence)
		for _, attestation := range result.attestations {
			if attestation.KeySet == nil || attestation.KeySet.GetEpoch(attestation.Quorum.Epoch) == nil {
				return false
			}
		}
		results = append(results, batch.addPending(result))
	}
	batch.Verify()
	return !slices.ContainsFunc(results, func(result *Result) bool { return result.Err != nil })
}
