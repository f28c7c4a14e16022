// Package networkcmd has the commands that create, start and stop a network.
package networkcmd

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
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
			binary := deploy.Binary{
				Version: version, Go: runtime.Version(), RulesVersion: registry.RulesVersion,
				MinRulesVersion: registry.MinRulesVersion, Applications: app.GetVersionRanges(c.Applications),
			}
			return c.Print(binary, "hopgate %s, rules version %d, %s", version, binary.RulesVersion, binary.Go)
		},
	}
}
