// Package backupcmd has the commands that take and verify backups.
package backupcmd

import (
	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
)

// NewCommands returns the package's commands.
func NewCommands(c *command.Context) []*cobra.Command {
	take := &cobra.Command{
		Use: "backup --ledger LEDGER --output FILE", Short: "Save the state of a serving ledger in a file", Args: cobra.NoArgs,
	}
	request := backup.Request{Logf: c.Logf, OnProgress: newProgressFunc(c, "received")}
	flags := take.Flags()
	flags.StringVar(&request.Ledger, "ledger", "", "ledger to back up")
	flags.StringVarP(&request.OutputPath, "output", "o", "", "`file` to write; it may be an earlier backup of the ledger")
	flags.StringVar(&request.Replica, "replica", "", "read only from this replica (default: a follower)")
	isDryRun := flags.Bool("dry-run", false, "only run the checks, and name the source")
	take.RunE = func(running *cobra.Command, _ []string) (err error) {
		if request.Ledger == "" || request.OutputPath == "" {
			return command.UsageErrorf("--ledger and --output are required")
		}
		if request.Registry, err = deploy.LoadNewestRegistry(running.Context(), c.Directory); err != nil {
			return err
		}
		if request.Client, err = c.Directory.LoadClient(c.Client); err != nil {
			return err
		}
		if *isDryRun {
			sources, err := request.Plan(running.Context())
			if err != nil {
				return err
			}
			return c.Print(map[string]any{"replica": sources[0], "dry_run": true},
				"The backup would be read from %s. Nothing has changed.", sources[0])
		}
		file, err := request.Take(running.Context())
		if err != nil {
			return err
		}
		c.ShowProgress("")
		return c.Print(file, "Saved %s: %s.", file.Path, file.Describe())
	}
	take.AddCommand(newVerifyCommand(c))
	return []*cobra.Command{take}
}

func newProgressFunc(c *command.Context, verb string) backup.ProgressFunc {
	return func(byteCount int64) { c.ShowProgress("%d MB %s", byteCount/1e6, verb) }
}

func newVerifyCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use: "verify FILE", Short: "Check that a backup is complete and undamaged; it needs no network", Args: cobra.ExactArgs(1),
		RunE: func(running *cobra.Command, paths []string) error {
			file, err := backup.Verify(running.Context(), paths[0], newProgressFunc(c, "verified"))
			if err != nil {
				return err
			}
			c.ShowProgress("")
			if c.Directory.HasNetwork() {
				genesis, err := c.Directory.LoadGenesis()
				if err == nil {
					err = file.CheckNetwork(genesis)
				}
				if err != nil {
					return err
				}
			}
			return c.Print(file, "%s is intact: %s.", file.Path, file.Describe())
		},
	}
}
