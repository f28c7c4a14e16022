package registrycmd

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func newHostCommand(c *command.Context) *cobra.Command {
	return newGroup("host", "Drain and replace machines", newHostReplaceCommand(c), newHostDrainCommand(c), newHostResumeCommand(c))
}

func newHostReplaceCommand(c *command.Context) *cobra.Command {
	replace := &cobra.Command{
		Use: "replace OLD NEW", Short: "Move all processes of a lost or stopped host to another, and write its bundle",
		Args: cobra.ExactArgs(2),
	}
	var replacement rollout.HostReplacement
	var bundleOptions deploy.BundleOptions
	flags, timeout := replace.Flags(), addTimeoutFlag(replace)
	flags.StringVar(&replacement.New.Address, "address", "", "DNS name or IP address of NEW (default: that in the hosts file, or else NEW)")
	flags.StringVar(&replacement.New.Site, "site", "", "site of NEW (default: that in the hosts file, or else that of OLD)")
	flags.IntVar(&replacement.New.Cores, "cores", 0, "cores of NEW (default: those in the hosts file, or else those of OLD)")
	flags.StringSliceVar(&replacement.AlsoLost, "also-lost", nil, "further `hosts` that are permanently lost, for which no ledger may wait")
	flags.BoolVar(&replacement.IsForced, "force", false, "replace OLD although a ledger cannot serve without it, and may need a restore")
	output := flags.StringP("output", "o", "", "`directory` of the bundle (default DIR/bundles/NEW)")
	command.AddInstallFlags(flags, &bundleOptions.InstallDirectory, &bundleOptions.InstallExecutable)
	addDryRunFlag(replace)
	replace.RunE = func(running *cobra.Command, names []string) error {
		replacement.Old, replacement.New.Name = names[0], names[1]
		bundle := netdir.Directory(cmp.Or(*output, filepath.Join(string(c.Directory), "bundles", names[1])))
		if err := cmp.Or(checkTimeout(*timeout), deploy.CheckHostBundle(c.Directory, names[0], names[1], bundle, bundleOptions)); err != nil {
			return err
		}
		config := rollout.Config{
			Directory: c.Directory, Protocols: standard.NewSet(), Timeout: *timeout, Logf: c.Logf, IsDryRun: isDryRun(running),
		}
		operator, err := rollout.ReplaceHost(running.Context(), config, replacement)
		if err != nil {
			return err
		}
		if operator == nil {
			return c.Print(map[string]any{"host": names[1], "dry_run": true}, "Host %s can replace %s. Nothing has changed.", names[1], names[0])
		}
		defer operator.Close()
		if err := deploy.EnsureHostBundle(c.Directory, names[1], bundle, bundleOptions); err != nil {
			return err
		}
		status := operator.GetStatus()
		return c.Print(map[string]any{"host": names[1], "bundle": bundle, "status": status},
			"%s\nCopy %s to host %s, and run `hopgate up --dir DIRECTORY --host %[3]s` there.", describeStatus(status), bundle, names[1])
	}
	return replace
}

// openDrainer fails for a host without processes.
func openDrainer(ctx context.Context, c *command.Context, host string) (*deploy.Drainer, error) {
	drainer, err := deploy.NewDrainer(ctx, c.Directory, deploy.Selection{Host: host})
	if err == nil && drainer.CountProcesses()+drainer.CountOmittedReplicas() == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "no process has the host %q; `hopgate ps` shows the hosts", host)
	}
	return drainer, err
}

func newHostDrainCommand(c *command.Context) *cobra.Command {
	drain := &cobra.Command{
		Use: "drain HOST", Short: "Hand over a host's leaders, if every group keeps its quorum without that host",
		Args: cobra.ExactArgs(1),
	}
	addDryRunFlag(drain)
	drain.RunE = func(running *cobra.Command, names []string) error {
		ctx, host := running.Context(), names[0]
		drainer, err := openDrainer(ctx, c, host)
		if err != nil {
			return err
		}
		leaders := drainer.ListLeaders(ctx)
		result := map[string]any{"host": host, "leaders": append([]string{}, leaders...), "dry_run": isDryRun(running)}
		if isDryRun(running) {
			if err := drainer.CheckQuorums(ctx); err != nil {
				return err
			}
			return c.Print(result, "Every group keeps its quorum without host %s, which has %d leaders. Nothing has changed.", host, len(leaders))
		}
		if err := drainer.Drain(ctx, func(leaderCount int) { c.Logf("Waiting for the handover of %d leaders.", leaderCount) }); err != nil {
			return err
		}
		return c.Print(result, "Host %s is drained, and can be stopped. A restart of its processes, or `hopgate host resume %[1]s`, ends that.", host)
	}
	return drain
}

func newHostResumeCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use: "resume HOST", Short: "End a host's drain", Args: cobra.ExactArgs(1),
		RunE: func(running *cobra.Command, names []string) error {
			drainer, err := openDrainer(running.Context(), c, names[0])
			if err == nil {
				err = drainer.SetDrained(running.Context(), false)
			}
			if err != nil {
				return err
			}
			return c.Print(map[string]any{"host": names[0]}, "Host %s is not drained.", names[0])
		},
	}
}
