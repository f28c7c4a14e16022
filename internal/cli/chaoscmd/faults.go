package chaoscmd

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

const undoByHeal = "chaos heal"

func newProcessCommands(c *command.Context) []*cobra.Command {
	resume := &cobra.Command{Use: "resume", Short: "Send SIGCONT to processes"}
	return []*cobra.Command{
		newFaultCommand(c, "kill", "Send SIGKILL to processes", undoByUp, (*chaos.Injector).Kill),
		newFaultCommand(c, "pause", "Send SIGSTOP to processes", "chaos resume --all", (*chaos.Injector).Pause),
		runWithProcesses(c, resume, func(_ context.Context, injector *chaos.Injector, processes []string) error {
			if err := injector.Resume(processes); err != nil {
				return err
			}
			return c.Print(map[string][]string{"resumed": processes}, "Resumed %d processes.", len(processes))
		}),
	}
}

func newDiskCommands(c *command.Context) []*cobra.Command {
	var age time.Duration
	rollback := newFaultCommand(c, "rollback", "Kill replicas and restore their data from a snapshot", undoByUp,
		func(injector *chaos.Injector, ctx context.Context, replicas []string) (*chaos.Fault, error) {
			if age > 0 {
				if err := injector.Snapshot(ctx, replicas); err != nil {
					return nil, err
				}
				if !timeutil.Sleep(ctx, age) {
					return nil, ctx.Err()
				}
			}
			return injector.Rollback(ctx, replicas)
		})
	rollback.Flags().DurationVar(&age, "age", 0, "take the snapshot now, and restore it after this time")

	var seed uint64
	corrupt := newFaultCommand(c, "corrupt", "Kill replicas and change bytes in their files", undoByUp,
		func(injector *chaos.Injector, ctx context.Context, replicas []string) (*chaos.Fault, error) {
			return injector.Corrupt(ctx, replicas, seed)
		})
	corrupt.Flags().Uint64Var(&seed, "seed", 1, "seed of the choice of files and bytes")

	snapshot := &cobra.Command{Use: "snapshot", Short: "Copy replicas' data for a later rollback"}
	return []*cobra.Command{
		newFaultCommand(c, "wipe", "Kill replicas and delete their data", undoByUp, (*chaos.Injector).Wipe), rollback, corrupt,
		runWithProcesses(c, snapshot, func(ctx context.Context, injector *chaos.Injector, replicas []string) error {
			if err := injector.Snapshot(ctx, replicas); err != nil {
				return err
			}
			return c.Print(map[string][]string{"copied": replicas}, "Copied the data; `hopgate chaos rollback %s` restores it.", strings.Join(replicas, " "))
		}),
	}
}

func newNetworkCommands(c *command.Context) []*cobra.Command {
	var offset time.Duration
	clock := newFaultCommand(c, "clock", "Shift the wall clocks of processes", undoByHeal,
		func(injector *chaos.Injector, ctx context.Context, processes []string) (*chaos.Fault, error) {
			return injector.ShiftClocks(ctx, processes, offset)
		})
	clock.Flags().DurationVar(&offset, "offset", time.Hour, "time to add, such as 10m or -5s")

	heal := &cobra.Command{Use: "heal", Short: "End every partition, clock offset, link halt and disk throttle", Args: cobra.NoArgs}
	return []*cobra.Command{
		newPartitionCommand(c), clock, newHaltCommand(c), newThrottleCommand(c),
		runWithInjector(c, heal, func(_ context.Context, injector *chaos.Injector, _ []string) error {
			if err := injector.Heal(); err != nil {
				return err
			}
			return c.Print(map[string]bool{"healed": true}, "Ended every partition, clock offset, link halt and disk throttle.")
		}),
	}
}

func newPartitionCommand(c *command.Context) *cobra.Command {
	var peerNames []string
	var direction string
	partition := newFaultCommand(c, "partition", "Drop the traffic between processes and the rest of the network", undoByHeal,
		func(injector *chaos.Injector, ctx context.Context, processes []string) (*chaos.Fault, error) {
			if !slices.Contains([]chaos.Direction{chaos.DirectionBoth, chaos.DirectionOutbound, chaos.DirectionInbound}, chaos.Direction(direction)) {
				return nil, command.UsageErrorf("--direction is %q, expected both, outbound or inbound", direction)
			}
			peers, err := injector.ResolveTarget(ctx, chaos.Target{Names: peerNames})
			if err != nil {
				return nil, err
			}
			return injector.Partition(ctx, processes, peers, chaos.Direction(direction))
		})
	partition.Flags().StringSliceVar(&peerNames, "peers", nil, "processes or ledgers on the other side (default: all other processes)")
	partition.Flags().StringVar(&direction, "direction", string(chaos.DirectionBoth), "traffic to drop: both, or one-way as outbound or inbound")
	return partition
}

func newThrottleCommand(c *command.Context) *cobra.Command {
	const minRate = 64 << 10
	var rate int
	throttle := newFaultCommand(c, "throttle", "Limit the bandwidth of replicas' disk writes", undoByHeal,
		func(injector *chaos.Injector, ctx context.Context, processes []string) (*chaos.Fault, error) {
			if rate < minRate {
				return nil, command.UsageErrorf("--disk-rate is %d, expected at least %d", rate, minRate)
			}
			return injector.ThrottleDisks(ctx, processes, rate)
		})
	throttle.Flags().IntVar(&rate, "disk-rate", 5<<20, "`bytes` per second of each replica")
	return throttle
}

func newHaltCommand(c *command.Context) *cobra.Command {
	halt := &cobra.Command{
		Use:   "halt LEDGER LEDGER",
		Short: "Stop the batches on the link between two ledgers, without a registry change",
		Args:  cobra.ExactArgs(2),
	}
	isOneWay := halt.Flags().Bool("one-way", false, "stop only the batches from the first ledger to the second")
	l := addLifetime(halt, undoByHeal)
	return runWithInjector(c, halt, func(ctx context.Context, injector *chaos.Injector, ledgers []string) error {
		fault, err := injector.HaltLink(ctx, ledgers[0], ledgers[1], *isOneWay)
		if err != nil {
			return err
		}
		return l.finishFault(ctx, c, fault)
	})
}
