package optimistic

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxVoidSweepCount bounds the claims that one delivery visits after a revocation.
const maxVoidSweepCount = 256

// registryCounters are the values of the registry that the link's record reflects under rules version 3.
type registryCounters struct {
	senderIncarnation, receiverIncarnation uint64
	// revokedEpochCount is that of the proposers' key set.
	revokedEpochCount uint64
}

func (s *state) hasRulesV3() bool { return s.link.Profile.To.HasRulesV3() }

// appendRulesV3Fields appends the fields that follow the proposers in a record of rules version 3.
func (s *state) appendRulesV3Fields(encoded []byte) []byte {
	for _, value := range [...]uint64{
		uint64(s.clock.activeAt), uint64(s.clock.downtime),
		uint64(s.clock.restartUptime), uint64(s.clock.lastStartUptime),
		s.applied.senderIncarnation, s.applied.receiverIncarnation, s.applied.revokedEpochCount,
		s.revokedLogEnd, s.voidSweepHeight,
	} {
		encoded = wire.AppendUint(encoded, value)
	}
	return encoded
}

// readRulesV3Fields reads those fields, or initializes them if the record precedes rules version 3.
func (s *state) readRulesV3Fields(reader *wire.Reader) {
	if reader.Remaining() == 0 {
		s.clock = uptimeClock{activeAt: s.link.Now, lastStartUptime: s.link.Now}
		s.applied.senderIncarnation = uint64(s.link.Profile.From.Incarnation)
		s.hasUnsavedRevision = true
		return
	}
	s.clock = uptimeClock{
		activeAt: ir.ReadTime(reader), downtime: ir.Duration(reader.Uint()),
		restartUptime: ir.ReadTime(reader), lastStartUptime: ir.ReadTime(reader),
	}
	s.applied = registryCounters{
		senderIncarnation: reader.Uint(), receiverIncarnation: reader.Uint(), revokedEpochCount: reader.Uint(),
	}
	s.revokedLogEnd, s.voidSweepHeight = reader.Uint(), reader.Uint()
}

// applyRevisions applies the restores and revocations that the record does not reflect. It precedes applyUnfreeze.
func (s *state) applyRevisions() {
	profile := s.link.Profile
	current := registryCounters{
		senderIncarnation: uint64(profile.From.Incarnation), receiverIncarnation: uint64(profile.To.Incarnation),
		revokedEpochCount: uint64(profile.KeySets[RoleProposer].CountRevokedEpochs()),
	}
	if current == s.applied {
		return
	}
	// A sender that served after its rollback contradicts honest claims too, so its restore must leave a proposer.
	isRemoved := func(proposer proposerState) bool { return proposer.removedBelow > s.unfreezeCount }
	hasProposer := slices.ContainsFunc(s.proposers, func(proposer proposerState) bool { return !isRemoved(proposer) })
	for index := range s.proposers {
		// GetUnfreezeCount includes the sender's restores, which replace no proposer's key.
		if proposer := &s.proposers[index]; hasProposer && isRemoved(*proposer) {
			proposer.removedBelow += current.senderIncarnation - s.applied.senderIncarnation
		}
	}
	if current.receiverIncarnation > s.applied.receiverIncarnation {
		s.restartWindows() // a lost block may have challenged any claim
	}
	if current.revokedEpochCount > s.applied.revokedEpochCount && s.logNext > 0 {
		s.voidAllClaims()
	}
	s.applied, s.hasUnsavedRevision = current, true
}

// voidAllClaims releases the proposers' quotas. A claim does not record its epoch, so none is kept.
func (s *state) voidAllClaims() {
	for index := range s.proposers {
		s.proposers[index].generation++
		s.proposers[index].openCount = 0
	}
	s.revokedLogEnd, s.voidSweepHeight = s.logNext, 1
}

// sweepVoidClaims deletes the next claims that voidAllClaims has voided. No delivery may ever pass their heights.
func (s *state) sweepVoidClaims() {
	if s.voidSweepHeight == 0 {
		return
	}
	claims, deletedCount := s.listClaims(s.voidSweepHeight, ^uint64(0), maxVoidSweepCount), 0
	for _, stored := range claims {
		if s.isVoid(stored) {
			s.deleteClaim(stored)
			deletedCount++
		}
	}
	switch {
	case len(claims) < maxVoidSweepCount:
		s.voidSweepHeight = 0
	case deletedCount == 0:
		s.voidSweepHeight = claims[len(claims)-1].checkpoint.Height + 1
	default:
		s.voidSweepHeight = claims[len(claims)-1].checkpoint.Height
	}
}
