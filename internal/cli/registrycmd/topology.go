package registrycmd

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// NewTopologyCommands returns the subcommands of topology that read and change the registry.
func NewTopologyCommands(c *command.Context) []*cobra.Command {
	return []*cobra.Command{newTopologyExportCommand(c), newTopologyApplyCommand(c)}
}

func newTopologyOptions(c *command.Context) topology.Options {
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.Reader}
	options.SetApplications(c.Applications)
	return options
}

func newTopologyExportCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use: "export", Short: "Print the network's ledgers, links, policies and clients as a topology", Args: cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			current, err := loadRegistry(running.Context(), c)
			if err != nil {
				return err
			}
			exported := topology.Export(current, newTopologyOptions(c))
			encoded, err := topology.Format(exported)
			if err != nil {
				return err
			}
			return c.Print(exported, "%s", strings.TrimSpace(string(encoded)))
		},
	}
}

func newTopologyApplyCommand(c *command.Context) *cobra.Command {
	var allowsOmissions bool
	apply := newChangeCommand(c, "apply FILE", "Change the network into an edited topology", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			plan, err := loadPlan(c, operator.Registry(), arguments[0])
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if len(plan.Omissions) > 0 && !allowsOmissions {
				return ir.Errorf(ir.CodeInvalidArgument, "%s lacks items of the network; list them, or pass --prune to:\n  %s",
					arguments[0], strings.Join(plan.Omissions, "\n  "))
			}
			return applyPlan(ctx, c, operator, plan)
		})
	apply.Flags().BoolVar(&allowsOmissions, "prune", false, "remove the links, revoke the clients and lift the policies that the file lacks")
	addDryRunFlag(apply)
	return apply
}

func loadPlan(c *command.Context, current *registry.Registry, path string) (*topology.Plan, error) {
	encoded, err := c.ReadInput(path, topology.MaxFileSize)
	if err != nil {
		return nil, err
	}
	edited, err := topology.Parse(encoded)
	if err != nil {
		return nil, err
	}
	return topology.NewPlan(current, edited, newTopologyOptions(c))
}

func applyPlan(ctx context.Context, c *command.Context, operator *rollout.Operator, plan *topology.Plan) error {
	assessment, err := operator.CheckPlan(ctx, plan)
	if err != nil {
		return err
	}
	if len(plan.Steps) == 0 {
		c.Logf("The network has this topology already.")
	} else {
		c.Logf("Changes:\n  %s", strings.Join(plan.Steps, "\n  "))
	}
	for _, line := range assessment.Describe() {
		c.Logf("%s", line)
	}
	if operator.IsDryRun {
		c.Logf("This dry run has changed nothing.")
		return nil
	}
	isFinished, err := operator.ApplyPlan(ctx, plan)
	if err == nil && !isFinished {
		c.Logf("The topology is NOT applied in full. Repeat this command once those processes run; it then activates the links, and makes any removal.")
	}
	return err
}
