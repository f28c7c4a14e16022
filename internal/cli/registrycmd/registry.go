package registrycmd

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const moveCommandName = "move-sequencer"

func newRegistryCommand(c *command.Context) *cobra.Command {
	var activation rollout.Activation
	var areKeysInstalled bool
	resume := newChangeCommand(c, "resume", "Finish an interrupted or partial rollout", cobra.NoArgs, func(ctx context.Context, operator *rollout.Operator, _ []string) error {
		if err := operator.Resume(ctx, activation, areKeysInstalled); err != nil {
			return err
		}
		if status := operator.GetStatus(); !status.Complete {
			return cmp.Or(c.Print(status, "%s", describeStatus(status)), command.ErrReported)
		}
		return nil
	})
	resume.Flags().BoolVar(&areKeysInstalled, "keys-installed", false, "every host has its new keys and runs its new processes")
	addGraceFlag(resume, &activation)

	var version uint32
	activateRules := newChangeCommand(c, "activate-rules", "Switch every ledger to a rules version that all replicas implement", cobra.NoArgs,
		func(ctx context.Context, operator *rollout.Operator, _ []string) error {
			return operator.ActivateRules(ctx, version)
		})
	activateRules.Flags().Uint32Var(&version, "version", registry.RulesVersion, "the rules version")

	rotateOperator := newChangeCommand(c, "rotate-operator", "Replace and delete the keys that sign revisions",
		cobra.NoArgs, func(ctx context.Context, operator *rollout.Operator, _ []string) error {
			return operator.RotateOperators(ctx)
		})
	moveSequencer := newChangeCommand(c, moveCommandName+" LEDGER", "Let another ledger order revisions; needs every ledger but the sequencer",
		cobra.ExactArgs(1), func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			if arguments[0] == "" {
				return command.UsageErrorf("LEDGER is empty, expected the name of a ledger")
			}
			return operator.MoveSequencer(ctx)
		})
	return newGroup("registry", "Show the revisions, finish their rollout, move the sequencer and rotate the operator keys",
		newShowCommand(c), newStatusCommand(c), resume, activateRules, moveSequencer, rotateOperator)
}

func newShowCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use: "show [REVISION]", Short: "List the revisions, or print one's records", Args: cobra.MaximumNArgs(1),
		RunE: func(running *cobra.Command, arguments []string) error {
			current, err := loadRegistry(running.Context(), c)
			if err != nil {
				return err
			}
			revisions := []*registry.Revision{{Description: "manifest", Records: *current.Genesis().Records()}}
			for _, signed := range current.Revisions() {
				revision, err := registry.DecodeRevision(signed)
				if err != nil {
					return err
				}
				revisions = append(revisions, revision)
			}
			if len(arguments) == 0 {
				return printSummaries(c, revisions)
			}
			number, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil || number > current.Revision() {
				return ir.Errorf(ir.CodeInvalidArgument, "revision is %q, expected 0 to %d", arguments[0], current.Revision())
			}
			indented, err := json.MarshalIndent(revisions[number], "", "  ")
			if err != nil {
				return err
			}
			return c.Print(revisions[number], "%s", indented)
		},
	}
}

func printSummaries(c *command.Context, revisions []*registry.Revision) error {
	var summaries []rollout.Summary
	for _, revision := range revisions {
		summaries = append(summaries, rollout.Summary{Number: revision.Number, Description: revision.Description})
	}
	return command.PrintList(c, summaries, []string{"REVISION", "DESCRIPTION"}, func(row rollout.Summary) []any {
		return []any{row.Number, row.Description}
	})
}

// loadCredentials returns the operator's TLS credentials if the directory has them, and otherwise the client's.
func loadCredentials(c *command.Context) (*keys.Credentials, error) {
	if credentials, err := c.Directory.LoadProcessCredentials(netdir.OperatorTool); err == nil {
		return credentials, nil
	}
	secrets, err := c.Directory.LoadClient(c.Client)
	if err != nil {
		return nil, err
	}
	return secrets.Credentials, nil
}

func newStatusCommand(c *command.Context) *cobra.Command {
	statusCommand := &cobra.Command{
		Use:   "status",
		Short: "Show each ledger's revision; exit 1 if a rollout is unfinished",
		Args:  cobra.NoArgs,
	}
	timeout := addTimeoutFlag(statusCommand)
	statusCommand.RunE = func(running *cobra.Command, _ []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		saved, err := c.Directory.LoadRegistry()
		if err != nil {
			return err
		}
		credentials, err := loadCredentials(c)
		if err != nil {
			return err
		}
		current, states, err := rollout.Survey(running.Context(), rollout.NewAPILedgers(credentials, *timeout), saved)
		if err != nil {
			return err
		}
		if !c.JSON {
			if err := command.PrintList(c, states, []string{"LEDGER", "REVISION", "PROBLEM"}, getStateCells); err != nil {
				return err
			}
		}
		status := rollout.NewStatus(current, states)
		if err := status.AddProposal(c.Directory, current); err != nil {
			return err
		}
		if err := c.Print(status, "The sequencer is %s. %s", status.Sequencer, describeStatus(status)); err != nil || status.Complete {
			return err
		}
		return command.ErrReported
	}
	return statusCommand
}

func getStateCells(state *rollout.LedgerState) []any {
	if state.Error != "" {
		return []any{state.Ledger, "-", state.Error}
	}
	return []any{state.Ledger, state.Revision, "-"}
}

func newReplicaCommand(c *command.Context) *cobra.Command {
	var target rollout.Target
	var activation rollout.Activation
	replace := newChangeCommand(c, "replace REPLICA", "Move a replica to another host or port, with new keys and an empty disk", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			return operator.ReplaceReplica(ctx, arguments[0], target, activation)
		})
	replace.Flags().StringVar(&target.Host, "host", "", "name of the new host (default the replica's)")
	replace.Flags().StringVar(&target.Address, "address", "", "DNS name or IP address of the host (default a known host's, or else its name)")
	replace.Flags().IntVar(&target.Port, "port", 0, "first of the replica's two ports (default the next free one)")
	replace.Flags().BoolVar(&target.AllowsSharedHost, "allow-shared-host", false,
		"accept a host whose failure would then stop the ledger")
	addGraceFlag(replace, &activation)
	return newGroup("replica", "Replace a replica", replace)
}
