package networkcmd

import (
	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/node"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func newRunCommand(c *command.Context) *cobra.Command {
	var config node.Config
	run := &cobra.Command{
		Use:               "run PROCESS",
		Short:             "Run one process in the foreground, as up and the systemd units do",
		Hidden:            true,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.CompleteProcessNames,
		RunE: func(running *cobra.Command, names []string) error {
			config.Directory, config.Name, config.Protocols, config.Applications = c.Directory, names[0], standard.NewSet(), c.Applications
			return node.Run(running.Context(), config)
		},
	}
	run.Flags().BoolVar(&config.ForceRecovery, "force-recovery", false, "as for up")
	run.Flags().StringSliceVar(&config.LostReplicas, "lost-replicas", nil, "as for up")
	run.Flags().BoolVar(&config.AwaitRestore, "await-restore", false, "as for up")
	run.Flags().BoolVar(&config.Supervised, "supervised", false, "a service manager restarts the process when it exits")
	return run
}
