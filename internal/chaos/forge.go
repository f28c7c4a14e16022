package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ErrViolation matches the error of an attack that had an effect which it must not have.
var ErrViolation = errors.New("violation")

const (
	// windowAttack is the attack that needs a challenge window on the hop before the last.
	windowAttack = "skipped_window"
	// repeatLogDelay outlasts the second after an honest retry in which a destination logs no
	// further repeat of that stream.
	repeatLogDelay = 1200 * time.Millisecond
	// An attack is submitted up to maxSubmissionCount times, and each waits logTimeout after the
	// destination's finality delay for its log entry.
	maxSubmissionCount = 4
	logTimeout         = 10 * time.Second
)

// AttackResult is what a destination did with one forged batch.
type AttackResult struct {
	Attack string   `json:"attack"`
	Path   []string `json:"path"`
	// ID is the genuine message, which has executed.
	ID string `json:"id,omitempty"`
	// Refusal is the destination's log entry. It is nil if the attack does not apply.
	Refusal *client.Refusal `json:"refusal,omitempty"`
	// Skipped says why the attack does not apply.
	Skipped string `json:"skipped,omitempty"`
}

// Forge builds attacks from a pending message on path, submits them to the destination, and waits
// until it has logged each and executed the genuine message. An empty path chooses suitable ones.
// The path's last link is halted meanwhile. A batch that is authentic on that link takes the sequence
// of an honest batch, whose messages their sources then retry.
func (i *Injector) Forge(ctx context.Context, attacks []forge.Attack, path []string) ([]AttackResult, error) {
	if len(path) > 0 {
		return i.forgeOnPath(ctx, attacks, path)
	}
	var results []AttackResult
	for _, needsWindow := range []bool{false, true} {
		group := slices.DeleteFunc(slices.Clone(attacks), func(attack forge.Attack) bool {
			return (attack.Name == windowAttack) != needsWindow
		})
		if len(group) == 0 {
			continue
		}
		paths := i.listAttackPaths(needsWindow)
		if len(paths) == 0 {
			for _, attack := range group {
				results = append(results, AttackResult{Attack: attack.Name, Skipped: "the network has no suitable path"})
			}
			continue
		}
		groupResults, err := i.forgeOnPath(ctx, group, paths[0])
		results = append(results, groupResults...)
		if err != nil {
			return results, err
		}
	}
	return results, nil
}

// listAttackPaths returns the longest paths of up to three hops without a challenge window, or with
// needsWindow the paths of two hops whose first has one.
func (i *Injector) listAttackPaths(needsWindow bool) (longest [][]string) {
	hopCount := 3
	if needsWindow {
		hopCount = 2
	}
	var paths [][]string
	for _, ledger := range i.registry.Records().Ledgers {
		paths = append(paths, []string{ledger.Name})
	}
	for hopIndex := range hopCount {
		var extended [][]string
		for _, path := range paths {
			last := i.registry.GetLedgerByName(path[hopIndex])
			for _, profile := range i.registry.GetOutbound(last.ID) {
				if isUsable(profile) && (hopIndex == 0 || !last.NoTransit) && !slices.Contains(path, profile.To.Name) &&
					(profile.Link.ChallengeWindow > 0) == (needsWindow && hopIndex == 0) {
					extended = append(extended, append(slices.Clip(path), profile.To.Name))
				}
			}
		}
		paths = extended
		if len(paths) > 0 && (!needsWindow || hopIndex == 1) {
			longest = paths
		}
	}
	return longest
}

func isUsable(profile *registry.Profile) bool {
	return !profile.Link.Removed && !profile.Link.Paused && !profile.Link.Pending && !profile.To.Paused
}

// attackRun is the attacks on one message.
type attackRun struct {
	*Injector
	path     []string
	captured *capture
	log      refusalLog
	fillers  []ir.MessageID
	results  []AttackResult
}

func (i *Injector) forgeOnPath(ctx context.Context, attacks []forge.Attack, path []string) ([]AttackResult, error) {
	if len(path) < 2 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the path has %d ledgers, expected at least 2", len(path))
	}
	from, to := path[len(path)-2], path[len(path)-1]
	profiles, err := i.listProfiles(from, to)
	if err != nil {
		return nil, err
	}
	if profiles[0].Link.ChallengeWindow > 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the last link, %s, accepts only claimed checkpoints; use `hopgate chaos false-claim` or another path",
			i.registry.FormatLink(profiles[0].ID))
	}
	run := &attackRun{Injector: i, path: path, log: refusalLog{client: i.client, ledger: to}}
	// Forgeries are submitted while the message is pending. Replays follow its execution, and so do the attacks that
	// leave it genuine, because a cover may let it execute.
	for _, isExecuted := range []bool{false, true} {
		halt, err := i.HaltLink(ctx, from, to, true)
		if err != nil {
			return run.results, err
		}
		if !isExecuted {
			run.captured, err = i.captureMessage(ctx, path, 2)
		}
		for _, attack := range attacks {
			if err == nil && (attack.IsReplay || attack.IsCoverable) == isExecuted {
				err = run.runAttack(ctx, attack)
			}
		}
		if err == nil && !isExecuted {
			err = run.checkPending(ctx)
		}
		if err = errors.Join(err, halt.Undo(ctx)); err == nil {
			err = i.waitForExecution(ctx, append(run.fillers, run.captured.id)...)
		}
		if err != nil {
			return run.results, err
		}
	}
	return run.results, nil
}

// checkPending fails if a forged batch has given the message an outcome.
func (r *attackRun) checkPending(ctx context.Context) error {
	return waitUntil(ctx, r.registry.FormatMessageID(r.captured.id)+" has a status", func() (bool, error) {
		status, err := r.client.GetStatus(ctx, r.captured.id)
		if err == nil && status.State != client.StatePending {
			err = fmt.Errorf("%w: %s is %s although only forged batches were submitted", ErrViolation, status.ID, status.State)
		}
		return true, err
	})
}

// buildAttack returns the forged batch at the receiver's next sequence.
func (r *attackRun) buildAttack(ctx context.Context, attack forge.Attack) (_ *ir.Delivery, err error) {
	captured := r.captured
	var material forge.Material
	if attack.IsReplay && !attack.NeedsKeys {
		material.Genuine = captured.batch
		if material.Genuine.Evidence, err = r.forge.SignCheckpoint(captured.profile.ID, captured.batch.Checkpoint); err != nil {
			return nil, err
		}
		return r.forge.BuildAttack(attack, material)
	}
	position, fillers, err := r.findNextPosition(ctx, captured.profile)
	r.fillers = append(r.fillers, fillers...)
	material.Position = position
	if err != nil {
		return nil, err
	}
	// The honest batches may hold other messages too, so each attempt gets a batch of its own.
	if material.Genuine, err = r.forge.Deliver(captured.profile.ID, position, captured.packets[0]); err != nil {
		return nil, err
	}
	if material.Other, err = r.forge.Deliver(captured.profile.ID, position, captured.packets[1]); err != nil {
		return nil, err
	}
	return r.forge.BuildAttack(attack, material)
}

// runAttack repeats an attack whose result is unknown: a leader change can lose its log entry or move
// the link's cursor, and a leader limits how many refusals it logs.
func (r *attackRun) runAttack(ctx context.Context, attack forge.Attack) (err error) {
	for range maxSubmissionCount {
		err = r.submitAttack(ctx, attack)
		if !isSequenceRefusal(ir.GetCode(err)) && !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return err
}

func (r *attackRun) submitAttack(ctx context.Context, attack forge.Attack) error {
	result := AttackResult{Attack: attack.Name, Path: r.path, ID: r.registry.FormatMessageID(r.captured.id)}
	forged, err := r.buildAttack(ctx, attack)
	if errors.Is(err, forge.ErrNotApplicable) {
		result.Skipped = err.Error()
		r.results = append(r.results, result)
		return nil
	}
	if attack.Code == ir.CodeDuplicateMessage {
		timeutil.Sleep(ctx, repeatLogDelay)
	}
	if err == nil {
		err = r.log.skipEntries(ctx)
	}
	if err != nil {
		return err
	}
	// An authentic batch is accepted, and only the log shows the refusal of its packet.
	if _, err := r.client.SubmitTransaction(ctx, r.log.ledger, forged.Encode()); err != nil && ir.GetCode(err) != attack.Code {
		return fmt.Errorf("%s: expected a refusal with code %s: %w", attack.Name, attack.Code, err)
	}
	bounded, cancel := context.WithTimeout(ctx, r.captured.profile.To.FinalityDelay.Std()+logTimeout)
	defer cancel()
	entry, err := r.log.waitForEntry(bounded, attack.Code, r.captured.profile)
	if err != nil {
		return fmt.Errorf("%s: %w", attack.Name, err)
	}
	result.Refusal = &entry
	r.results = append(r.results, result)
	return nil
}
