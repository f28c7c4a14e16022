// Package chaoscmd is the chaos command.
package chaoscmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

// NewCommands returns the chaos command.
func NewCommands(c *command.Context) []*cobra.Command {
	group := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults and forged evidence into a network that init made on this machine",
		Long: "Inject faults and forged evidence into a network that init made on this machine.\n" +
			"Each fault is appended to DIR/run/faults.jsonl, from which bench reports its effect.",
	}
	group.AddCommand(newProcessCommands(c)...)
	group.AddCommand(newDiskCommands(c)...)
	group.AddCommand(newNetworkCommands(c)...)
	group.AddCommand(newStormCommand(c), newForgeCommand(c), newFalseClaimCommand(c), newRandomCommand(c))
	return []*cobra.Command{group}
}

// runWithInjector makes run the handler of target.
func runWithInjector(c *command.Context, target *cobra.Command, run func(context.Context, *chaos.Injector, []string) error) *cobra.Command {
	target.RunE = func(running *cobra.Command, arguments []string) error {
		injector, err := chaos.Open(c.Directory, chaos.Options{Client: c.Client})
		if err != nil {
			return err
		}
		defer injector.Close()
		return run(running.Context(), injector, arguments)
	}
	return target
}

// runWithProcesses adds the flags that select processes, and makes run the handler of target.
func runWithProcesses(c *command.Context, target *cobra.Command, run func(context.Context, *chaos.Injector, []string) error) *cobra.Command {
	var selection chaos.Target
	target.Use += " [PROCESS...]"
	target.Flags().StringSliceVar(&selection.Ledgers, "ledger", nil, "select every replica of this `ledger`")
	target.Flags().StringSliceVar(&selection.LeadersOf, "leader-of", nil, "select the leader of this `ledger`")
	target.Flags().BoolVar(&selection.IsAll, "all", false, "select every process")
	return runWithInjector(c, target, func(ctx context.Context, injector *chaos.Injector, names []string) error {
		selection.Names = names
		processes, err := injector.ResolveTarget(ctx, selection)
		if err != nil {
			return err
		}
		if len(processes) == 0 {
			return command.UsageErrorf("name a process, or give --ledger, --leader-of or --all")
		}
		return run(ctx, injector, processes)
	})
}

// lifetime is how a fault ends.
type lifetime struct {
	duration time.Duration
	// undoCommand is the command that ends a fault without a duration.
	undoCommand string
}

// undoByUp is the undoCommand that does not record a fault's end.
const undoByUp = "up"

func addLifetime(target *cobra.Command, undoCommand string) *lifetime {
	l := &lifetime{undoCommand: undoCommand}
	target.Flags().DurationVar(&l.duration, "duration", 0, "undo the fault after this time, or on an interrupt (default: leave that to hopgate "+undoCommand+")")
	target.PreRunE = func(*cobra.Command, []string) error {
		if l.duration < 0 {
			return command.UsageErrorf("--duration is %s, expected a positive time", l.duration)
		}
		return nil
	}
	return l
}

// finishFault undoes fault after the duration if there is one, and prints it.
func (l *lifetime) finishFault(ctx context.Context, c *command.Context, fault *chaos.Fault) error {
	if l.duration > 0 {
		c.Logf("Injected %s for %s.", fault.Name, l.duration)
		timeutil.Sleep(ctx, l.duration)
		if err := fault.Undo(ctx); err != nil {
			return err
		}
		return c.Print(fault, "Ended %s.", fault.Name)
	}
	if l.undoCommand == undoByUp {
		if err := fault.RecordEnd(); err != nil {
			return err
		}
	}
	return c.Print(fault, "Injected %s; `hopgate %s` ends it.", fault.Name, l.undoCommand)
}

// injectFunc starts a fault on processes.
type injectFunc func(injector *chaos.Injector, ctx context.Context, processes []string) (*chaos.Fault, error)

// newFaultCommand returns a command that injects a fault into the selected processes.
func newFaultCommand(c *command.Context, name, description, undoCommand string, inject injectFunc) *cobra.Command {
	target := &cobra.Command{Use: name, Short: description}
	l := addLifetime(target, undoCommand)
	return runWithProcesses(c, target, func(ctx context.Context, injector *chaos.Injector, processes []string) error {
		fault, err := inject(injector, ctx, processes)
		if err != nil {
			return err
		}
		return l.finishFault(ctx, c, fault)
	})
}
