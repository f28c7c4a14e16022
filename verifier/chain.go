package verifier

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ClockTolerance is how far the clocks of two ledgers may differ before a later ledger takes a
// challenge window on an earlier hop to be still open.
const ClockTolerance ir.Duration = 250

// AddEvidence adds the check that evidence authenticates checkpoint on link.
func (b *Batch) AddEvidence(link ir.LinkID, checkpoint ir.Checkpoint, evidence []byte) *Result {
	return b.addPending(b.checkEvidence(link, &checkpoint, checkpoint.Hash(b.Registry.Network()), evidence))
}

// checkEvidence applies every rule for a hop's evidence but the validity of its signatures.
func (b *Batch) checkEvidence(link ir.LinkID, checkpoint *ir.Checkpoint, digest ir.Hash, evidence []byte) *Result {
	profile := b.Registry.GetProfile(link)
	if profile == nil || b.Protocols[profile.Link.Protocol] == nil {
		return &Result{Err: ir.Errorf(ir.CodeUnknownLink, "link %d is unknown at registry revision %d", link, b.Registry.Revision())}
	}
	result := &Result{Err: b.checkCheckpoint(profile, checkpoint), Profile: profile}
	if result.Err == nil {
		result.attestations, result.Err = b.Protocols[profile.Link.Protocol].DecodeEvidence(profile, digest, evidence)
	}
	if result.Err == nil {
		result.Threshold, result.Err = b.checkQuorums(result.attestations)
	}
	return result
}

func (b *Batch) checkCheckpoint(profile *registry.Profile, checkpoint *ir.Checkpoint) *ir.Error {
	switch {
	case profile.Link.Removed:
		return ir.Errorf(ir.CodeInactiveProfile, "%s is removed", b.Registry.FormatLink(profile.ID))
	case checkpoint.Ledger != profile.From.ID:
		return ir.Errorf(ir.CodeWrongEndpoint, "the checkpoint is of %s, which is not the sender of %s",
			b.Registry.GetLedgerName(checkpoint.Ledger), b.Registry.FormatLink(profile.ID))
	case checkpoint.Height == 0 || checkpoint.Time == 0 || checkpoint.Root == ir.Hash{}:
		return ir.Errorf(ir.CodeMalformed, "the checkpoint's height, time or root is zero")
	}
	return nil
}

// AddHop adds the check of a hop's evidence, unless the batch has it already.
func (b *Batch) AddHop(hop *ir.Hop) *Result {
	result := b.hops[hop]
	if result != nil {
		return result
	}
	if b.group != nil && hop.IsCoverable() {
		result = b.group.addHop(b, hop)
	} else {
		result = b.addPending(b.checkEvidence(hop.Link, &hop.Checkpoint, hop.SignedDigest, hop.Evidence))
	}
	b.hops[hop] = result
	b.hasInactiveHop = b.hasInactiveHop || result.isInactive()
	return result
}

// AddForwardedHop is AddHop for a hop that the caller passes on. The next ledger may have no cover for it, so the hop
// passes only with verified evidence: its own or, in a Group, that of a slightly newer hop, which then replaces it.
func (b *Batch) AddForwardedHop(hop *ir.Hop) *Result {
	result := b.AddHop(hop)
	result.isForwarded = true
	return result
}

// AddPacket adds the checks of all of a packet's hops.
func (b *Batch) AddPacket(packet *ir.Packet) {
	for _, hop := range packet.Hops() {
		b.AddHop(hop)
	}
}

// AddVerifiedPacket is AddPacket without the signature checks, for a packet that has passed CheckChain before.
// Its epochs and links may have become inactive since, but their keys cannot change.
func (b *Batch) AddVerifiedPacket(packet *ir.Packet) {
	for _, hop := range packet.Hops() {
		if b.hops[hop] == nil {
			b.hops[hop] = b.checkEvidence(hop.Link, &hop.Checkpoint, hop.SignedDigest, hop.Evidence)
		}
	}
}

// CheckChain returns a packet's header if the packet has reached destination over its whole path,
// with every hop authentic, valid and accepted by the application's and the message's policy. The
// packet must have been added before the last call of Verify. On an error the header holds the
// claimed identity, if it decodes.
func (b *Batch) CheckChain(packet *ir.Packet, destination ir.LedgerID) (ir.Header, *ir.Error) {
	header, err := ir.DecodeHeader(packet.Header)
	if err != nil {
		return ir.Header{}, ir.Errorf(ir.CodeMalformed, "message header: %v", err)
	}
	if err := b.checkAttempt(packet, &header, destination); err != nil {
		return header, err
	}
	if err := b.checkHops(packet, &header); err != nil {
		return header, err
	}
	if packet.Attempt.Path[0].IsSettlement() {
		return header, nil
	}
	application := b.Registry.GetApplication(header.ID.Application)
	if application == nil {
		return header, ir.Errorf(ir.CodeUnknownApplication, "application %q is unknown at registry revision %d",
			header.ID.Application, b.Registry.Revision())
	}
	if err := b.CheckPolicy(packet, &application.Policy); err != nil {
		return header, err
	}
	return header, b.CheckPolicy(packet, &header.Policy)
}

func (b *Batch) checkAttempt(packet *ir.Packet, header *ir.Header, destination ir.LedgerID) *ir.Error {
	attempt, hopCount := &packet.Attempt, len(packet.Hops())
	isSettlement := slices.ContainsFunc(attempt.Path[:], ir.LinkID.IsSettlement)
	switch {
	case header.ID.Destination != destination:
		return ir.Errorf(ir.CodeWrongEndpoint, "the message is for %s, not %s",
			b.Registry.GetLedgerName(header.ID.Destination), b.Registry.GetLedgerName(destination))
	case hopCount == 0 || hopCount != attempt.Path.Len():
		return ir.Errorf(ir.CodeIncompleteChain, "%d receipts for a path of %d hops", hopCount, attempt.Path.Len())
	case attempt.Number == 0 || (header.ID.Sequence == 0) != (attempt.Kind == ir.KindAcknowledge):
		return ir.Errorf(ir.CodeMalformed, "attempt number %d of kind %s for sequence %d", attempt.Number, attempt.Kind, header.ID.Sequence)
	case isSettlement && (hopCount > 1 || attempt.Kind == ir.KindDeliver || attempt.Kind == ir.KindCancel), !isSettlement && attempt.Kind == ir.KindExpire:
		return ir.Errorf(ir.CodePolicyViolation, "an attempt of kind %s cannot take this path: settlement links carry exactly the expire attempts and their acknowledgements", attempt.Kind)
	}
	return nil
}

func (b *Batch) checkHops(packet *ir.Packet, header *ir.Header) *ir.Error {
	hops := packet.Hops()
	visited := append(make([]ir.LedgerID, 0, ir.MaxHops+1), header.ID.Source)
	for index, hop := range hops {
		if err := b.checkHop(packet, index, visited); err != nil {
			return err.AtHop(index)
		}
		visited = append(visited, b.hops[hop].Profile.To.ID)
	}
	if last := visited[len(hops)]; last != header.ID.Destination {
		return ir.Errorf(ir.CodeWrongEndpoint, "the path ends at %s, not at the destination",
			b.Registry.GetLedgerName(last)).AtHop(len(hops) - 1)
	}
	return b.checkSkippedHops(hops)
}

func (b *Batch) checkHop(packet *ir.Packet, index int, visited []ir.LedgerID) *ir.Error {
	hops := packet.Hops()
	hop, result := hops[index], b.hops[hops[index]]
	if hop.Link != packet.Attempt.Path[index] {
		return ir.Errorf(ir.CodeBrokenChain, "the receipt is for %s, the path has %s",
			b.Registry.FormatLink(hop.Link), b.Registry.FormatLink(packet.Attempt.Path[index]))
	}
	if result.Err != nil {
		return result.Err
	}
	profile := result.Profile
	window := profile.Link.ChallengeWindow
	switch {
	case profile.From.ID != visited[index]:
		return ir.Errorf(ir.CodeWrongEndpoint, "the hop starts at %s, expected %s",
			profile.From.Name, b.Registry.GetLedgerName(visited[index]))
	case slices.Contains(visited, profile.To.ID):
		return ir.Errorf(ir.CodeBrokenChain, "the path visits %s twice", profile.To.Name)
	case hop.Sequence == 0:
		return ir.Errorf(ir.CodeMalformed, "the batch sequence is zero")
	case index > 0 && hops[index-1].ReceivedAt != hop.Checkpoint.Time:
		return ir.Errorf(ir.CodeBrokenChain, "%s received the packet at %d but forwarded it in a block at %d",
			profile.From.Name, hops[index-1].ReceivedAt, hop.Checkpoint.Time)
	case window > 0 && min(hop.ReceivedAt, b.now).Add(ClockTolerance) < hop.Checkpoint.Time.Add(window):
		return ir.Errorf(ir.CodeWindowOpen, "the challenge window is open until %d; received at %d, checked at %d",
			hop.Checkpoint.Time.Add(window), hop.ReceivedAt, b.now)
	}
	return nil
}

// CheckPolicy checks the hops of a packet that passed CheckChain against one more policy. Every
// policy accepts a settlement link, because it trusts the two endpoints' own validators.
func (b *Batch) CheckPolicy(packet *ir.Packet, policy *ir.Policy) *ir.Error {
	hops := packet.Hops()
	if hops[0].Link.IsSettlement() {
		return nil
	}
	if !policy.AcceptsHopCount(len(hops)) {
		return ir.Errorf(ir.CodePolicyViolation, "the path has %d hops, the policy accepts %d", len(hops), policy.MaxHops)
	}
	for index, hop := range hops {
		result := b.hops[hop]
		if name := result.Profile.Link.Protocol; !policy.AcceptsProfile(name, result.Threshold) {
			return ir.Errorf(ir.CodePolicyViolation, "the policy does not accept %s with threshold %d", name, result.Threshold).AtHop(index)
		}
		if from := result.Profile.From; index > 0 && !policy.AcceptsTransit(from.ID) {
			return ir.Errorf(ir.CodePolicyViolation, "the policy excludes ledger %s", from.Name).AtHop(index)
		}
	}
	return nil
}
