package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// fabricatedSequence is the highest message sequence that a new stream accepts, so the
	// fabricated message would execute if its batch were accepted.
	fabricatedSequence = 1 << 32
	// maxAwaitedWindow is the longest challenge window that FalseClaim waits out.
	maxAwaitedWindow = 10 * ir.Second
	rolloutTimeout   = 10 * time.Second
)

// ClaimResult is what became of a false claim.
type ClaimResult struct {
	From     string `json:"from"`
	To       string `json:"to"`
	Proposer string `json:"proposer"`
	// ID is the fabricated message, which has not executed.
	ID string `json:"id"`
	// Challenge is the receiver's log entry of the challenge.
	Challenge client.Refusal `json:"challenge"`
	// Delivery is the refusal of the claimed batch.
	Delivery *ir.Error `json:"delivery"`
}

// listOptimisticProfiles returns both directions of each usable optimistic link.
func (i *Injector) listOptimisticProfiles() (profiles []*registry.Profile) {
	for _, ledger := range i.registry.Records().Ledgers {
		for _, profile := range i.registry.GetOutbound(ledger.ID) {
			if profile.Link.Protocol == optimistic.Name && isUsable(profile) {
				profiles = append(profiles, profile)
			}
		}
	}
	return profiles
}

// FalseClaim lets a proposer of the optimistic link between the ledgers called from and to claim a
// checkpoint with a fabricated message. It waits for the challenge and the proposer's removal, and
// checks that the claimed batch is refused. It then reinstates the proposer with a registry revision.
// An empty from or to matches every ledger.
func (i *Injector) FalseClaim(ctx context.Context, from, to string) (*ClaimResult, error) {
	profiles := i.listOptimisticProfiles()
	index := slices.IndexFunc(profiles, func(profile *registry.Profile) bool {
		return (from == "" || profile.From.Name == from) && (to == "" || profile.To.Name == to)
	})
	if index < 0 {
		return nil, ir.Errorf(ir.CodeUnknownLink, "no active optimistic link matches from %q and to %q; `hopgate link list` shows the links", from, to)
	}
	// A leader change can move the link's cursor. The receiver then refuses the batch for its
	// sequence without a look at the claim, which proves nothing, so the attack is repeated.
	for attemptCount := 1; ; attemptCount++ {
		result, err := i.runFalseClaim(ctx, profiles[index])
		if err != nil || !isSequenceRefusal(result.Delivery.Code) {
			return result, err
		}
		if attemptCount == maxSubmissionCount {
			return nil, fmt.Errorf("none of %d claimed batches reached the check of its claim: %w", attemptCount, result.Delivery)
		}
	}
}

func isSequenceRefusal(code ir.Code) bool {
	return code == ir.CodeSequenceGap || code == ir.CodeDuplicateBatch
}

func (i *Injector) runFalseClaim(ctx context.Context, profile *registry.Profile) (*ClaimResult, error) {
	halt, err := i.HaltLink(ctx, profile.From.Name, profile.To.Name, true)
	if err != nil {
		return nil, err
	}
	position, fillers, err := i.findNextPosition(ctx, profile)
	var result *ClaimResult
	if err == nil {
		result, err = i.submitFalseClaim(ctx, profile, position)
	}
	err = errors.Join(err, halt.Undo(ctx), i.reinstateProposers(context.WithoutCancel(ctx), profile))
	if err == nil && profile.Link.ChallengeWindow <= maxAwaitedWindow {
		err = i.waitForExecution(ctx, fillers...)
	}
	return result, err
}

// listProposers returns the receiver's record of each of the link's proposers.
func (i *Injector) listProposers(ctx context.Context, profile *registry.Profile) ([]optimistic.Proposer, error) {
	encoded, err := queryLedger(ctx, i, profile.To.ID, func(c *linkquery.Client, done func([]byte, *ir.Error)) {
		c.QueryProtocol(profile.ID, optimistic.EncodeStatusQuery(nil), done)
	})
	if err != nil {
		return nil, err
	}
	response, err := optimistic.DecodeStatusResponse(encoded, len(profile.KeySets[optimistic.RoleProposer].Members), 0)
	return response.Proposers, err
}

// signClaim returns the claim of checkpoint by the link's last proposer that is not removed. That is
// a standby if there is one, so its removal voids no honest claim.
func (i *Injector) signClaim(ctx context.Context, profile *registry.Profile, checkpoint ir.Checkpoint) (_ *ir.ProtocolTransaction, memberIndex int, _ error) {
	proposers, err := i.listProposers(ctx, profile)
	if err != nil {
		return nil, 0, err
	}
	keySet := i.forge.Registry.GetProfile(profile.ID).KeySets[optimistic.RoleProposer]
	for index, proposer := range slices.Backward(proposers) {
		if !proposer.IsRemoved {
			claim := optimistic.NewClaim(proposer.Generation, []ir.Checkpoint{checkpoint})
			signer := ir.Quorum{Epoch: keySet.Active}
			signed, err := i.forge.Keyring.Sign(keySet.GetEpoch(keySet.Active).Keys[index], claim.Hash(i.registry.Network(), profile.ID))
			signer.Add(index, signed)
			return &ir.ProtocolTransaction{Link: profile.ID, Body: claim.Encode(signer)}, index, err
		}
	}
	return nil, 0, ir.Errorf(ir.CodeLinkFrozen, "every proposer of %s is removed", i.registry.FormatLink(profile.ID))
}

func (i *Injector) submitFalseClaim(ctx context.Context, profile *registry.Profile, position forge.Position) (*ClaimResult, error) {
	id := ir.MessageID{
		Stream:   ir.Stream{Source: profile.From.ID, Destination: profile.To.ID, Application: client.DefaultApplication},
		Sequence: fabricatedSequence,
	}
	header := ir.Header{ID: id, Sender: i.client.Name(), Deadline: position.Time.Add(ir.MaxValidity)}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(profile.ID)}
	forged, err := i.forge.Deliver(profile.ID, position, ir.NewPacket(i.registry.Network(), header.Append(nil), []byte("fabricated message"), attempt))
	if err != nil {
		return nil, err
	}
	claim, memberIndex, err := i.signClaim(ctx, profile, forged.Checkpoint)
	if err != nil {
		return nil, err
	}
	result := &ClaimResult{
		From:     profile.From.Name,
		To:       profile.To.Name,
		Proposer: profile.KeySets[optimistic.RoleProposer].Members[memberIndex],
		ID:       i.registry.FormatMessageID(id),
	}
	log := refusalLog{client: i.client, ledger: result.To}
	if err := log.skipEntries(ctx); err != nil {
		return nil, err
	}
	if _, err := i.client.SubmitTransaction(ctx, result.To, claim.Encode()); err != nil && ir.GetCode(err) != ir.CodeDuplicateBatch {
		return nil, fmt.Errorf("submit the claim: %w", err)
	}
	maturesAt := time.Now().Add(profile.Link.ChallengeWindow.Std())
	if result.Challenge, err = log.waitForEntry(ctx, ir.CodeClaimChallenged, profile); err != nil {
		return nil, err
	}
	if err := i.waitForProposers(ctx, profile, result.Proposer+" is removed", func(proposers []optimistic.Proposer) bool {
		return proposers[memberIndex].IsRemoved
	}); err != nil {
		return nil, err
	}
	if profile.Link.ChallengeWindow <= maxAwaitedWindow {
		timeutil.Sleep(ctx, time.Until(maturesAt))
	}
	// The batch has the watchers' signatures too, so only the challenge stands in its way.
	_, err = i.client.SubmitTransaction(ctx, result.To, forged.Encode())
	switch result.Delivery = ir.AsError(err, ir.CodeInternal); ir.GetCode(err) {
	case "":
		return nil, fmt.Errorf("%w: %s accepted the batch of a challenged claim", ErrViolation, result.To)
	case ir.CodeClaimChallenged, ir.CodeClaimMissing, ir.CodeSequenceGap, ir.CodeDuplicateBatch:
		return result, nil
	}
	return nil, fmt.Errorf("submit the claimed batch: %w", err)
}

func (i *Injector) waitForProposers(ctx context.Context, profile *registry.Profile, description string, isDone func([]optimistic.Proposer) bool) error {
	return waitUntil(ctx, description, func() (bool, error) {
		proposers, err := i.listProposers(ctx, profile)
		return err == nil && isDone(proposers), err
	})
}

// reinstateProposers increases the link's UnfreezeCount if a proposer is removed.
func (i *Injector) reinstateProposers(ctx context.Context, profile *registry.Profile) error {
	hasNoRemoval := func(proposers []optimistic.Proposer) bool {
		return !slices.ContainsFunc(proposers, func(proposer optimistic.Proposer) bool { return proposer.IsRemoved })
	}
	if proposers, err := i.listProposers(ctx, profile); err != nil || hasNoRemoval(proposers) {
		return err
	}
	if err := waitUntil(ctx, "the sequencer commits a revision", func() (bool, error) {
		return true, i.increaseUnfreezeCount(ctx, profile)
	}); err != nil {
		return fmt.Errorf("reinstate the proposer: %w", err)
	}
	return i.waitForProposers(ctx, profile, "the proposer is reinstated", hasNoRemoval)
}

func (i *Injector) increaseUnfreezeCount(ctx context.Context, profile *registry.Profile) error {
	operator, err := rollout.Open(ctx, rollout.Config{
		Directory: i.directory,
		Protocols: standard.NewSet(),
		Timeout:   rolloutTimeout,
		Logf:      func(string, ...any) {},
	})
	if err != nil {
		return err
	}
	defer operator.Close()
	link := *operator.Registry().GetProfile(profile.ID).Link
	link.UnfreezeCount++
	return operator.Revise(ctx, "reinstate the proposer of an injected false claim", registry.Records{Links: []registry.Link{link}})
}
