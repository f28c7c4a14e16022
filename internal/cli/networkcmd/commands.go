// Package networkcmd has the commands that create, start and stop a network.
package networkcmd

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/registry"
)

// NewCommands returns the package's commands.
func NewCommands(c *command.Context) []*cobra.Command {
	return []*cobra.Command{
		newInitCommand(c), newUpCommand(c), newDownCommand(c), newListCommand(c), newRestartCommand(c),
		newBundleCommand(c), newTopologyCommand(c), newRunCommand(c), newVersionCommand(c),
	}
}

func newVersionCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version := "unknown"
			if info, ok := debug.ReadBuildInfo(); ok {
				version = info.Main.Version
			}
			return c.Print(map[string]any{"version": version, "rules_version": registry.RulesVersion, "go": runtime.Version()},
				"hopgate %s, rules version %d, %s", version, registry.RulesVersion, runtime.Version())
		},
	}
}
