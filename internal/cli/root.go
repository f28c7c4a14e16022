// Package cli is the hopgate command.
package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/archivecmd"
	"github.com/fallowmere/hopgate/internal/cli/backupcmd"
	"github.com/fallowmere/hopgate/internal/cli/benchcmd"
	"github.com/fallowmere/hopgate/internal/cli/chaoscmd"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/cli/democmd"
	"github.com/fallowmere/hopgate/internal/cli/explorercmd"
	"github.com/fallowmere/hopgate/internal/cli/messagecmd"
	"github.com/fallowmere/hopgate/internal/cli/metricscmd"
	"github.com/fallowmere/hopgate/internal/cli/networkcmd"
	"github.com/fallowmere/hopgate/internal/cli/proofcmd"
	"github.com/fallowmere/hopgate/internal/cli/registrycmd"
)

// Exit statuses.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// newCommands lists the groups of commands, one line each.
func newCommands(c *command.Context) []*cobra.Command {
	return slices.Concat(
		networkcmd.NewCommands(c),
		messagecmd.NewCommands(c),
		proofcmd.NewCommands(c),
		explorercmd.NewCommands(c),
		registrycmd.NewCommands(c),
		democmd.NewCommands(c),
		chaoscmd.NewCommands(c),
		benchcmd.NewCommands(c),
		metricscmd.NewCommands(c),
		archivecmd.NewCommands(c),
		backupcmd.NewCommands(c),
	)
}

// NewRoot returns the tree of commands.
func NewRoot(c *command.Context) *cobra.Command {
	root := &cobra.Command{
		Use:           "hopgate",
		Short:         "Carry messages between ledgers, with evidence of every hop",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar((*string)(&c.Directory), "dir", cmp.Or(os.Getenv("HOPGATE_DIR"), ".hopgate"), "network directory ($HOPGATE_DIR)")
	flags.StringVar(&c.Client, "client", os.Getenv("HOPGATE_CLIENT"),
		"client whose keys to use ($HOPGATE_CLIENT); by default the directory's only client, or else admin")
	flags.BoolVar(&c.JSON, "json", false, "print JSON; a list is one object per line")
	root.SetIn(c.Stdin)
	root.SetOut(c.Stdout)
	root.SetErr(c.Stderr)
	root.AddCommand(newCommands(c)...)
	root.InitDefaultCompletionCmd()
	refuseEmptyFlags(root)
	rewriteNumberFlags(root)
	return root
}

// wrapHandlers sets *hasStarted when a command's handler starts, which separates its errors from
// cobra's usage errors. It also makes an unknown subcommand of a group a usage error.
func wrapHandlers(parent *cobra.Command, hasStarted *bool) {
	for _, child := range parent.Commands() {
		if !child.Runnable() {
			child.Args = cobra.NoArgs
			child.RunE = func(group *cobra.Command, _ []string) error { return group.Help() }
		}
		if handler := child.RunE; handler != nil {
			child.RunE = func(running *cobra.Command, arguments []string) error {
				*hasStarted = true
				return handler(running, arguments)
			}
		}
		wrapHandlers(child, hasStarted)
	}
}

// Run executes the command line arguments, without the program name, and returns the exit status.
func Run(ctx context.Context, c *command.Context, arguments []string) int {
	root, hasStarted := NewRoot(c), false
	wrapHandlers(root, &hasStarted)
	root.PersistentPreRunE = func(target *cobra.Command, _ []string) error {
		return checkRepeatedFlags(target, arguments)
	}
	root.SetArgs(append([]string{}, arguments...))
	executed, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	c.ShowProgress("")
	if !errors.Is(err, command.ErrReported) {
		c.Logf("hopgate: %v", err)
	}
	if _, isUsage := errors.AsType[*command.UsageError](err); isUsage || !hasStarted {
		c.Logf("Run `%s --help` for usage.", executed.CommandPath())
		return exitUsage
	}
	return exitFailure
}
