package networkcmd

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/ir"
)

func addLaunchFlags(c *command.Context, target *cobra.Command, verb string) *deploy.Options {
	options := &deploy.Options{OnProgress: func(doneCount, totalCount int) {
		c.ShowProgress("%d of %d processes %s", doneCount, totalCount, verb)
	}}
	options.OnRetiredFailure = func(name string, err error) {
		c.Logf("warning: %s, a replica of a retired ledger, is not %s: %v", name, verb, err)
	}
	target.Flags().StringVar(&options.Host, "host", "", "only the processes of this host")
	target.Flags().DurationVar(&options.Timeout, "timeout", 2*time.Minute, "longest wait for readiness")
	target.ValidArgsFunction = c.CompleteProcessNames
	return options
}

// ensureNetwork creates the network if the directory has none.
func ensureNetwork(c *command.Context, flags *initFlags, selection deploy.Selection) error {
	if c.Directory.HasNetwork() {
		if *flags != defaultInitFlags {
			c.Logf("%s already has a network; the flags for a new one have no effect.", c.Directory)
		}
		return nil
	}
	isWhole := selection.Host == "" && len(selection.Names) == 0
	if !isWhole && *flags == defaultInitFlags {
		_, err := c.Directory.LoadManifest()
		return err
	}
	network, err := flags.buildNetwork(c)
	if err == nil && flags.hostsPath == "" {
		// The ports cannot be changed once the network exists.
		err = deploy.CheckPorts(network.Manifest.Processes)
	}
	if err == nil {
		err = flags.saveNetwork(c, network)
	}
	if err == nil {
		c.Logf("%s", describeNetwork(c, network.Manifest))
	}
	return err
}

func newUpCommand(c *command.Context) *cobra.Command {
	up := &cobra.Command{
		Use:   "up [PROCESS|LEDGER...]",
		Short: "Start the processes that are not running; create the network first if there is none",
	}
	flags := addInitFlags(up)
	options := addLaunchFlags(c, up, "ready")
	up.Flags().BoolVar(&options.ForceRecovery, "force-recovery", false,
		"let the started replicas recover without those in --lost-replicas, or serve from copied disks; "+
			"can lose final blocks if one of those disks is old")
	up.Flags().StringSliceVar(&options.LostReplicas, "lost-replicas", nil,
		"with --force-recovery: do not wait for these replicas, although only they may have the last final blocks")
	up.Flags().BoolVar(&options.AwaitRestore, "await-restore", false,
		"mark the started replicas' disks as copies, which a snapshot of a volume or a machine needs")
	up.MarkFlagsMutuallyExclusive("force-recovery", "await-restore")
	up.RunE = func(running *cobra.Command, names []string) error {
		options.Names = names
		options.OnWait = func(reason string) { c.Logf("Still waiting: %s.", reason) }
		if err := ensureNetwork(c, flags, options.Selection); err != nil {
			return err
		}
		c.ShowProgress("starting processes")
		result, err := deploy.Up(running.Context(), c.Directory, *options)
		if err != nil && result.Started > 0 {
			return fmt.Errorf("%w\nOther processes keep running; `hopgate down` stops them", err)
		}
		if err != nil {
			return err
		}
		c.ShowProgress("")
		explainedCount := result.WaitingForWitness + result.WaitingForRestore + result.WaitingForClocks + result.Diverged +
			result.WaitingForFirstStart
		if count := result.Waiting - explainedCount; count > 0 {
			c.Logf("%d replicas are waiting for other replicas of their ledgers.", count)
			if options.ForceRecovery {
				c.Logf("If one of those will never return, run `hopgate down` for the waiting replicas, and repeat this " +
					"command with its name in --lost-replicas.")
			}
		}
		if result.WaitingForFirstStart > 0 {
			c.Logf("%d replicas are waiting: %s.", result.WaitingForFirstStart, deploy.DescribeFirstStart(result.EmptyLedgers))
		}
		if result.WaitingForWitness > 0 {
			c.Logf("%d replicas are waiting for the rollback check of %s; `hopgate health` shows the remedy.",
				result.WaitingForWitness, result.Witnesses)
		}
		if result.WaitingForRestore > 0 {
			c.Logf("%d replicas are waiting for a restore: %s.",
				result.WaitingForRestore, deploy.DescribeCopiedDisks(result.CopiedLedgers))
		}
		if result.WaitingForClocks > 0 {
			c.Logf("%d replicas are waiting: %s.", result.WaitingForClocks, deploy.DescribeClockWait(result.UnsynchronizedLedgers))
		}
		if result.Diverged > 0 {
			c.Logf("%d replicas are waiting: %s.", result.Diverged, deploy.DescribeDivergence(result.DivergedLedgers))
		}
		return c.Print(result, "Started %d processes; %d were already running.", result.Started, result.AlreadyRunning)
	}
	return up
}

func newDownCommand(c *command.Context) *cobra.Command {
	var host string
	var isForced bool
	down := &cobra.Command{
		Use:               "down [PROCESS|LEDGER...]",
		Short:             "Stop the processes and keep the data",
		ValidArgsFunction: c.CompleteProcessNames,
		RunE: func(running *cobra.Command, names []string) error {
			selection := deploy.Selection{Names: names, Host: host}
			if host != "" && !isForced {
				if err := deploy.PrepareDown(running.Context(), c.Directory, selection, c.Logf); ir.GetCode(err) == ir.CodeUnavailable {
					return fmt.Errorf("%w\nNo process was stopped. --force stops them nevertheless", err)
				} else if err != nil {
					return err
				}
			}
			stoppedCount, err := deploy.Down(running.Context(), c.Directory, selection)
			if err != nil {
				return err
			}
			return c.Print(map[string]int{"stopped": stoppedCount}, "Stopped %d processes.", stoppedCount)
		},
	}
	down.Flags().StringVar(&host, "host", "", "only the processes of this host, if every group keeps its quorum without them")
	down.Flags().BoolVar(&isForced, "force", false, "with --host: stop them even if that breaks a quorum")
	return down
}

func newRestartCommand(c *command.Context) *cobra.Command {
	restart := &cobra.Command{
		Use:   "restart --rolling [PROCESS|LEDGER...]",
		Short: "Restart the running processes with this binary, without losing a quorum",
	}
	options := addLaunchFlags(c, restart, "restarted")
	isRolling := restart.Flags().Bool("rolling", false, "stop at most one member of each group at a time (required)")
	restart.RunE = func(running *cobra.Command, names []string) error {
		if !*isRolling {
			return command.UsageErrorf("restart needs --rolling; to stop everything at once, use `hopgate down` and `hopgate up`")
		}
		options.Names = names
		restartedCount, err := deploy.RestartRolling(running.Context(), c.Directory, *options)
		if err != nil {
			return err
		}
		c.ShowProgress("")
		return c.Print(map[string]int{"restarted": restartedCount}, "Restarted %d processes.", restartedCount)
	}
	return restart
}

func newListCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use:   "ps",
		Short: "List the processes",
		Args:  cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			processes, err := deploy.List(running.Context(), c.Directory, c.Logf)
			if err != nil {
				return err
			}
			header := []string{"NAME", "ROLE", "LEDGER", "HOST", "PID", "STATE"}
			return cmp.Or(command.PrintList(c, processes, header, getProcessCells), deploy.CheckAccess(processes))
		},
	}
}

func getProcessCells(process *deploy.Process) []any {
	ledger, pid, state := "-", "-", "running"
	if process.Replica != nil {
		ledger, state = process.Ledger, cmp.Or(process.State, "not responding")
	}
	if process.PID != 0 {
		pid = fmt.Sprint(process.PID)
	}
	switch {
	case process.Refusal != "":
		state = "unauthorized"
	case process.Unreachable:
		state = "unreachable"
	case !process.Running:
		state = "stopped"
	case process.Replica != nil && process.AwaitsRestore:
		state = "awaits restore"
	case process.Replica != nil && process.IsDiverged:
		state = "diverged"
	case process.Replica != nil && process.IsDrained:
		state += ", drained"
	}
	return []any{process.Name, process.Role, ledger, process.Host, pid, state}
}
