package networkcmd

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/node"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func newRunCommand(c *command.Context) *cobra.Command {
	var config node.Config
	var logsToStdout bool
	run := &cobra.Command{
		Use:               "run PROCESS",
		Short:             "Run one process in the foreground, as up, the systemd units and containers do",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.CompleteProcessNames,
		RunE: func(running *cobra.Command, names []string) error {
			config.Directory, config.Name, config.Protocols, config.Applications = c.Directory, names[0], standard.NewSet(), c.Applications
			if logsToStdout {
				signal.Ignore(syscall.SIGPIPE) // The end of a log collector must not end the process.
				queue := node.NewLogQueue(os.Stdout)
				defer queue.Close()
				config.LogOutput = queue
			}
			return node.Run(running.Context(), config)
		},
	}
	run.Flags().BoolVar(&config.ForceRecovery, "force-recovery", false, "as for up")
	run.Flags().StringSliceVar(&config.LostReplicas, "lost-replicas", nil, "as for up")
	run.Flags().BoolVar(&config.AwaitRestore, "await-restore", false, "as for up")
	run.Flags().BoolVar(&config.Supervised, "supervised", false, "a service manager restarts the process when it exits")
	run.Flags().StringVar((*string)(&config.DataDirectory), "data-dir", "",
		"write everything to this `directory`, and only read the bundle of --dir")
	run.Flags().BoolVar(&logsToStdout, "log-stdout", false, "write the JSON log to standard output, and not to a file")
	run.Flags().StringVar(&config.ProbeAddress, "probe-address", "",
		"serve /livez and /readyz at this `address`, such as :8080, over HTTP without a certificate")
	return run
}
