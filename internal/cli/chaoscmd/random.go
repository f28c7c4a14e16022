package chaoscmd

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

func newRandomCommand(c *command.Context) *cobra.Command {
	var options chaos.ScheduleOptions
	random := &cobra.Command{
		Use:   "random",
		Short: "Inject a seeded schedule of all faults, and undo each; run bench meanwhile",
		Long: "Inject a seeded schedule of all faults, and undo each; run bench meanwhile.\n" +
			"Exits 1 if an attack is not refused, a process exits by itself or a ledger does not recover.",
		Args: cobra.NoArgs,
	}
	flags := random.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the schedule")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "time within which faults start")
	flags.DurationVar(&options.Interval, "interval", 2*time.Second, "mean time between the starts of faults")
	flags.DurationVar(&options.MaxFaultDuration, "max-fault-duration", 5*time.Second, "longest duration of one fault")
	flags.IntVar(&options.StormRate, "storm-rate", 5000, "packets per second of a storm")
	actions := flags.StringSlice("actions", nil, "restrict the schedule to these `actions`, such as kill,wipe")
	random.PreRunE = func(*cobra.Command, []string) error {
		for _, action := range *actions {
			if !slices.Contains(chaos.ListActions(), chaos.Action(action)) {
				return command.UsageErrorf("--actions has %q, expected some of %v", action, chaos.ListActions())
			}
			options.Actions = append(options.Actions, chaos.Action(action))
		}
		return errors.Join(checkPositive("duration", options.Duration), checkPositive("interval", options.Interval),
			checkPositive("max-fault-duration", options.MaxFaultDuration), checkStormRate("storm-rate", options.StormRate))
	}
	return runWithInjector(c, random, func(ctx context.Context, injector *chaos.Injector, _ []string) error {
		start := time.Now()
		var printErr error
		err := injector.RunSchedule(ctx, options, func(step chaos.StepResult) {
			if printErr == nil {
				printErr = c.Print(step, "%6.1f s to %6.1f s  %-11s  %s", step.Start.Sub(start).Seconds(), step.End.Sub(start).Seconds(), step.Action, step.Detail)
			}
		})
		return errors.Join(err, printErr, context.Cause(ctx))
	})
}
