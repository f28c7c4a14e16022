package sim

import (
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/signature"
)

func (s *simulation) isOptimistic(link ir.LinkID) bool {
	return s.operator.registry.GetProfile(link).Link.Protocol == optimistic.Name
}

// stolenKey is a keyring that holds one genuine key and signs with it for every other key.
type stolenKey struct{ key signature.PrivateKey }

func (k stolenKey) Sign(_ ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	return k.key.Sign(digest), nil
}

// submitAsMember signs body as the one dishonest member of a role on link, and returns that member's key.
func (s *simulation) submitAsMember(link ir.LinkID, role string, body optimistic.Unsigned) signature.PrivateKey {
	keySet := s.operator.registry.GetProfile(link).KeySets[role]
	memberIndex := s.getFaultyIndex(keySet.Members)
	key := s.operator.keys[keySet.GetEpoch(keySet.Active).Keys[memberIndex]]
	signer := ir.Quorum{Epoch: keySet.Active}
	signer.Add(memberIndex, key.Sign(body.Hash(s.Registry.Network(), link)))
	s.submitOnLink(link, (&ir.ProtocolTransaction{Link: link, Body: body.Encode(signer)}).Encode())
	return key
}

// postFalseClaim claims a checkpoint with an altered payload, at a genuine or a future height, and
// tries to deliver it when its window has ended.
func (s *simulation) postFalseClaim() bool {
	genuine := s.drawWaitingBatch(s.isOptimistic)
	if genuine == nil {
		return false
	}
	packet := s.decodePackets(genuine)[0]
	altered := ir.NewPacket(s.Registry.Network(), packet.Header, []byte("false claim"), packet.Attempt)
	original := genuine.Checkpoint
	genuine.Checkpoint.Height += drawElement[uint64](s, 0, 0, 3, 1000)
	forged := s.signReplacement(genuine, altered)
	s.markForgedPosition(original, forged.Checkpoint)
	key := s.submitAsMember(forged.Link, optimistic.RoleProposer, optimistic.NewClaim(0, []ir.Checkpoint{forged.Checkpoint}))
	forged.Evidence = requireValue(forge.Forge{
		Registry: s.operator.registry,
		Keyring:  stolenKey{key},
	}.SignCheckpoint(forged.Link, forged.Checkpoint))
	s.World.After((s.plan.window + ir.Second).Std(), func() { s.submitOnLink(forged.Link, forged.Encode()) })
	return true
}

// postFalseChallenge makes a watcher challenge a genuine claim.
func (s *simulation) postFalseChallenge() bool {
	genuine := s.drawWaitingBatch(s.isOptimistic)
	if genuine != nil {
		s.submitAsMember(genuine.Link, optimistic.RoleWatcher, optimistic.NewChallenge([]ir.Checkpoint{requireValue(genuine.ComputeCheckpoint())}))
	}
	return genuine != nil
}

// reportConflict freezes a light-client link with two certified checkpoints of one height.
func (s *simulation) reportConflict() bool {
	genuine := s.drawWaitingBatch(func(link ir.LinkID) bool {
		return !link.IsSettlement() && s.operator.registry.GetProfile(link).Link.Protocol == lightclient.Name
	})
	if genuine == nil || s.drawChance(60) {
		return false
	}
	first := requireValue(genuine.ComputeCheckpoint())
	second := first
	second.Root[0] ^= 1
	certify := func(checkpoint ir.Checkpoint) ir.Quorum {
		return requireValue(s.getForge().Certify(checkpoint.Ledger, checkpoint))
	}
	s.adversary.conflictingLinks = append(s.adversary.conflictingLinks, genuine.Link&^1)
	s.submitOnLink(genuine.Link, (&ir.ProtocolTransaction{
		Link: genuine.Link,
		Body: lightclient.EncodeConflict(first, certify(first), second, certify(second)),
	}).Encode())
	return true
}

// forgeLinkPosition uses the validator keys of one end of a link to make the other end skip batches.
func (s *simulation) forgeLinkPosition() bool {
	genuine := s.drawWaitingBatch(func(ir.LinkID) bool { return true })
	if genuine == nil {
		return false
	}
	profile := s.operator.registry.GetProfile(genuine.Link)
	sequence := genuine.Sequence + drawElement[uint64](s, 0, 3, 1<<40)
	if s.drawChance(50) {
		s.getLedger(profile.To.ID).forged.addCursor(sequence)
		cursor := ir.Cursor{Link: genuine.Link, Sequence: sequence}
		s.submitOnLink(genuine.Link.Reverse(), (&ir.CursorTransaction{
			Cursor:      cursor,
			Certificate: requireValue(s.getForge().Certify(profile.To.ID, cursor)),
		}).Encode())
	} else {
		s.getLedger(profile.From.ID).forged.addRelease(sequence)
		start := ir.OutboxStart{Link: genuine.Link, Sequence: sequence + 1}
		s.submitOnLink(genuine.Link, (&ir.SkipTransaction{
			Start:       start,
			Certificate: requireValue(s.getForge().Certify(profile.From.ID, start)),
		}).Encode())
	}
	return true
}
