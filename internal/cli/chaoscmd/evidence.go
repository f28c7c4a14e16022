package chaoscmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/forge"
)

func checkStormRate(flag string, rate int) error {
	if rate < 1 || rate > chaos.MaxStormRate {
		return command.UsageErrorf("--%s is %d, expected 1 to %d", flag, rate, chaos.MaxStormRate)
	}
	return nil
}

func checkPositive(flag string, value time.Duration) error {
	if value <= 0 {
		return command.UsageErrorf("--%s is %s, expected a positive time", flag, value)
	}
	return nil
}

func newStormCommand(c *command.Context) *cobra.Command {
	var options chaos.StormOptions
	storm := &cobra.Command{
		Use:   "storm",
		Short: "Repeat recent batches on their own and on other links, with spliced histories mixed in",
		Args:  cobra.NoArgs,
	}
	flags := storm.Flags()
	flags.StringSliceVar(&options.Ledgers, "ledger", nil, "target `ledger` (default: the hubs, which have the most links)")
	flags.IntVar(&options.Rate, "rate", 5000, fmt.Sprint("packets per second for all targets together, at most ", chaos.MaxStormRate))
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the storm")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the choice of batches")
	storm.PreRunE = func(*cobra.Command, []string) error {
		return errors.Join(checkStormRate("rate", options.Rate), checkPositive("duration", options.Duration))
	}
	return runWithInjector(c, storm, func(ctx context.Context, injector *chaos.Injector, _ []string) error {
		c.ShowProgress("submitting repeats for %s", options.Duration)
		result, err := injector.Storm(ctx, options)
		c.ShowProgress("")
		if err != nil {
			return err
		}
		var refusals []string
		for _, code := range slices.Sorted(maps.Keys(result.Refusals)) {
			refusals = append(refusals, fmt.Sprint(result.Refusals[code], " ", command.EscapeText(string(code))))
		}
		return c.Print(result, "Submitted %d packets to %s, %d per second.\nBatches: %d on their own link, %d on another link, %d forged.\nRefused: %s.",
			result.Packets, strings.Join(result.Ledgers, ", "), result.Rate, result.SameLink, result.OtherLink, result.Forged, strings.Join(refusals, ", "))
	})
}

// resolveAttacks returns the attacks called names, where "all" is every one.
func resolveAttacks(names []string) (attacks []forge.Attack, err error) {
	if slices.Contains(names, "all") {
		return forge.ListAttacks(), nil
	}
	for _, name := range names {
		attack, isKnown := forge.FindAttack(name)
		if !isKnown {
			var known []string
			for _, attack := range forge.ListAttacks() {
				known = append(known, attack.Name)
			}
			return nil, command.UsageErrorf("--attack is %q, expected all or one of %s", name, strings.Join(known, ", "))
		}
		attacks = append(attacks, attack)
	}
	return attacks, nil
}

func newForgeCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "forge",
		Short: "Submit forged evidence of a pending message, and check that it is refused and logged",
		Long: "Submit forged evidence of a pending message, and check that it is refused and logged and that the\n" +
			"genuine message executes afterwards. The path's last link is halted meanwhile.",
		Args: cobra.NoArgs,
	}
	names := target.Flags().StringSlice("attack", []string{"all"}, "`name` of an attack, or all")
	path := target.Flags().StringSlice("path", nil, "the message's `ledgers`, such as A,X,B (default: up to three hops without a challenge window)")
	return runWithInjector(c, target, func(ctx context.Context, injector *chaos.Injector, _ []string) error {
		attacks, err := resolveAttacks(*names)
		if err != nil {
			return err
		}
		c.ShowProgress("submitting %d attacks", len(attacks))
		results, err := injector.Forge(ctx, attacks, *path)
		c.ShowProgress("")
		if len(results) == 0 {
			return err
		}
		if err == nil && !slices.ContainsFunc(results, func(result chaos.AttackResult) bool { return result.Refusal != nil }) {
			err = errors.New("no attack applies to this path and registry")
		}
		return errors.Join(err, command.PrintList(c, results, []string{"ATTACK", "PATH", "RESULT"}, func(result chaos.AttackResult) []any {
			outcome := "skipped: " + result.Skipped
			if result.Refusal != nil {
				outcome = fmt.Sprintf("refused: %s, log entry %d", result.Refusal.Code, result.Refusal.Index)
			}
			return []any{result.Attack, strings.Join(result.Path, ","), outcome}
		}))
	})
}

func newFalseClaimCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "false-claim",
		Short: "Post a false optimistic claim, and check that it is challenged and cannot be delivered",
		Long: "Post a false optimistic claim, and check that it is challenged and cannot be delivered.\n" +
			"The proposer loses the link for it, and a registry revision then reinstates it.",
		Args: cobra.NoArgs,
	}
	from := target.Flags().String("from", "", "sending `ledger` of an optimistic link (default: the first)")
	to := target.Flags().String("to", "", "receiving `ledger` of that link")
	return runWithInjector(c, target, func(ctx context.Context, injector *chaos.Injector, _ []string) error {
		c.ShowProgress("waiting for a challenge")
		result, err := injector.FalseClaim(ctx, *from, *to)
		c.ShowProgress("")
		if err != nil {
			return err
		}
		return c.Print(result, "%s claimed a checkpoint of %s with the fabricated message %s.\n%s logged: %s\n%s refused the batch: %s\n%s was removed, and is reinstated.",
			result.Proposer, result.From, result.ID, result.To, command.EscapeText(result.Challenge.Detail), result.To, command.EscapeText(result.Delivery.Error()), result.Proposer)
	})
}
