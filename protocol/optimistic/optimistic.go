// Package optimistic authenticates a checkpoint by a proposer's claim that stood on the receiving
// ledger for the link's challenge window, and by the signatures of watchers that checked it.
package optimistic

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// Names in the registry.
const (
	Name         = "optimistic"
	RoleProposer = "proposer"
	RoleWatcher  = "watcher"
)

const (
	// MaxCheckpoints bounds the checkpoints of one transaction or query.
	MaxCheckpoints = 1024
	// MaxOpenClaims bounds one proposer's undelivered claims on a link.
	MaxOpenClaims = 1 << 20
	// MinWindow is the least time for which a claim stands from rules version 5 on. A watcher needs it to read the claim.
	MinWindow = ir.Second / 10
	// version is the first byte of transactions, queries, responses and stored records.
	version = 1
)

// Protocol implements protocol.Protocol.
type Protocol struct{}

// EncodeEvidence encodes the proposer's and the watchers' signatures, each of ir.HashForRole of
// its role and the checkpoint digest.
func EncodeEvidence(proposer, watchers ir.Quorum) []byte {
	return watchers.Append(proposer.Append(nil))
}

// Name implements protocol.Protocol.
func (Protocol) Name() string { return Name }

// Roles implements protocol.Protocol.
func (Protocol) Roles() []protocol.Role {
	return []protocol.Role{{Name: RoleProposer, DefaultSize: 2, DefaultThreshold: 1}, {Name: RoleWatcher, DefaultSize: 3, DefaultThreshold: 2}}
}

// DefaultWindow implements protocol.Protocol.
func (Protocol) DefaultWindow() ir.Duration { return 10 * ir.Minute }

// DecodeEvidence implements protocol.Protocol.
func (Protocol) DecodeEvidence(profile *registry.Profile, checkpointDigest ir.Hash, evidence []byte) ([]protocol.Attestation, *ir.Error) {
	reader := wire.NewReader(evidence)
	attestations := []protocol.Attestation{
		{KeySet: profile.KeySets[RoleProposer], Digest: ir.HashForRole(RoleProposer, checkpointDigest), Quorum: ir.ReadQuorum(reader)},
		{KeySet: profile.KeySets[RoleWatcher], Digest: ir.HashForRole(RoleWatcher, checkpointDigest), Quorum: ir.ReadQuorum(reader)},
	}
	if err := reader.Finish(); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "optimistic evidence: %v", err)
	}
	return attestations, nil
}

// CheckDelivery implements protocol.Protocol.
func (Protocol) CheckDelivery(link *protocol.Link, checkpoint ir.Checkpoint) *ir.Error {
	current := loadState(link)
	if checkpoint == current.delivered {
		return nil
	}
	switch status := current.getStatus(checkpoint); {
	case status.State == StateChallenged:
		return ir.Errorf(ir.CodeClaimChallenged, "the claim of height %d is challenged; only the certificate of %s reinstates it",
			checkpoint.Height, link.Profile.From.Name)
	case !status.State.IsValid():
		return ir.Errorf(ir.CodeClaimMissing, "no valid claim of height %d has time %d and root %.16s",
			checkpoint.Height, checkpoint.Time, checkpoint.Root)
	case link.Now < status.MaturesAt:
		return ir.Errorf(ir.CodeWindowOpen, "the challenge window of height %d is open until %d; the time is %d",
			checkpoint.Height, status.MaturesAt, link.Now)
	}
	return nil
}

// AcceptDelivery implements protocol.Protocol.
func (Protocol) AcceptDelivery(link *protocol.Link, checkpoint ir.Checkpoint) *ir.Error {
	current := loadState(link)
	if checkpoint == current.delivered {
		return nil
	}
	if delivered, ok := current.loadClaim(checkpoint); ok {
		current.deleteClaim(delivered)
		current.pruneLog(delivered.logIndex)
	}
	current.delivered = checkpoint
	current.passedHeight = checkpoint.Height
	current.deliveryCount++
	if current.deliveryCount%sweepInterval == 0 {
		current.sweepClaims()
	} else if current.deliveryCount == 1 || current.deliveryCount%sweepInterval == sweepInterval-prefetchLead {
		current.prefetchClaims()
	}
	current.sweepVoidClaims()
	current.save()
	return nil
}

// maxStatusClaimCount bounds the claims among which GetStatus searches for the oldest valid one.
const maxStatusClaimCount = 16

// maxStatusClockOffset is how far ahead of the block time a claim may be for GetStatus. A false one can have any time.
const maxStatusClockOffset = 24 * ir.Hour

// getClaimedHeight searches the last maxStatusClaimCount entries of the log, because claims may be out of order.
func (s *state) getClaimedHeight() uint64 {
	height := s.passedHeight
	for index := s.logNext; index > s.logFirst && s.logNext-index < maxStatusClaimCount; index-- {
		reader := wire.NewReader(s.link.Store.Get(getIndexKey(prefixLog, index-1)))
		reader.Version(version)
		for _, claimed := range slices.Backward(readCheckpoints(reader)) {
			if claimed.Height > height && s.getStatus(claimed).State.IsValid() {
				height = claimed.Height
			}
		}
	}
	return height
}

// GetStatus implements protocol.Protocol.
func (Protocol) GetStatus(link *protocol.Link) protocol.LinkStatus {
	current := loadState(link)
	status := protocol.LinkStatus{Counters: map[string]uint64{
		"claims": current.claimCount, "challenges": current.challengeCount, "answers": current.answerCount, "lies": current.lieCount,
	}}
	status.ClaimedHeight, status.FalseClaimAt = current.getClaimedHeight(), current.lastRemovalAt
	firstHeight := max(current.passedHeight, link.Profile.From.Incarnation.GetOffset()) + 1
	for _, stored := range current.listClaims(firstHeight, ^uint64(0), maxStatusClaimCount) {
		claimed := current.getStatus(stored.checkpoint)
		if claimed.State.IsValid() && stored.checkpoint.Time <= link.Now.Add(maxStatusClockOffset) {
			status.WindowEnd = claimed.MaturesAt
			break
		}
	}
	for index := range current.proposers {
		if !current.isRemoved(index) {
			return status
		}
	}
	status.Blocked = "every proposer is removed for a false claim; replace their keys, then increase the link's unfreeze_count"
	status.BlockedSince = current.lastRemovalAt
	return status
}
