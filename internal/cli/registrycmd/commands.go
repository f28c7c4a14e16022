// Package registrycmd has the commands that list and change the registry.
package registrycmd

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

const (
	defaultTimeout = 10 * time.Second
	dryRunFlagName = "dry-run"
)

// NewCommands returns the package's commands.
func NewCommands(c *command.Context) []*cobra.Command {
	return []*cobra.Command{
		newLedgerCommand(c), newLinkCommand(c), newProfileCommand(c), newPolicyCommand(c), newApplicationCommand(c),
		newClientCommand(c), newRegistryCommand(c), newReplicaCommand(c), newHostCommand(c), newCertificateCommand(c),
	}
}

func newGroup(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary}
	group.AddCommand(children...)
	return group
}

func addTimeoutFlag(target *cobra.Command) *time.Duration {
	return target.Flags().Duration("timeout", defaultTimeout, "time after which a ledger that does not answer counts as unreachable")
}

func addDryRunFlag(target *cobra.Command) {
	target.Flags().Bool(dryRunFlagName, false, "only run the checks, and say what would change")
}

func isDryRun(running *cobra.Command) bool {
	isSet, _ := running.Flags().GetBool(dryRunFlagName) // It fails for a command without the flag.
	return isSet
}

func checkTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return command.UsageErrorf("--timeout is %s, expected a positive duration", timeout)
	}
	return nil
}

// changeFunc changes the registry as a command's arguments say.
type changeFunc func(ctx context.Context, operator *rollout.Operator, arguments []string) error

// newChangeCommand returns a command that runs change under the operator's lock and prints the rollout's status.
func newChangeCommand(c *command.Context, use, summary string, checkArguments cobra.PositionalArgs, change changeFunc) *cobra.Command {
	changeCommand := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	timeout := addTimeoutFlag(changeCommand)
	// A script that has one of these flags gets the remedy instead of a usage error.
	sequencer, ignoresProposals := changeCommand.Flags().String("sequencer", "", ""), changeCommand.Flags().Bool("ignore-proposals", false, "")
	changeCommand.Flags().Lookup("sequencer").Hidden, changeCommand.Flags().Lookup("ignore-proposals").Hidden = true, true
	changeCommand.RunE = func(running *cobra.Command, arguments []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		config := rollout.Config{
			Directory: c.Directory,
			Protocols: standard.NewSet(),
			Timeout:   *timeout,
			Logf:      c.Logf,
		}
		config.IsDryRun = isDryRun(running)
		switch running.Name() {
		case restoreCommandName:
			config.RestoredLedgers, *sequencer = arguments, "" // It selects the ledger itself.
		case moveCommandName:
			config.NextSequencer = arguments[0]
		}
		if err := checkSequencerFlags(c, *sequencer, *ignoresProposals); err != nil {
			return err
		}
		operator, err := rollout.Open(running.Context(), config)
		if err != nil {
			return err
		}
		defer operator.Close()
		if err := change(running.Context(), operator, arguments); err != nil {
			return err
		}
		status := operator.GetStatus()
		return c.Print(status, "%s", describeStatus(status))
	}
	return changeCommand
}

func checkSequencerFlags(c *command.Context, sequencer string, ignoresProposals bool) error {
	if sequencer == "" && !ignoresProposals {
		return nil
	}
	saved, err := c.Directory.LoadRegistry()
	if err == nil && (ignoresProposals || sequencer != saved.GetSequencer().Name) {
		return command.UsageErrorf("only the sequencer %s orders revisions, so omit --sequencer and --ignore-proposals; "+
			"if it is down, first run `hopgate registry move-sequencer LEDGER`", saved.GetSequencer().Name)
	}
	return err
}

func describeStatus(status *rollout.Status) string {
	lagging := status.ListLaggingLedgers()
	lines := []string{fmt.Sprintf("Revision %d is on %d of %d ledgers.", status.Revision, len(status.Ledgers)-len(lagging), len(status.Ledgers))}
	if len(lagging) > 0 {
		lines = append(lines, fmt.Sprintf("Not confirmed by %s. Relayers or `hopgate registry resume` install it when they are up.", strings.Join(lagging, ", ")))
	}
	if status.IsMoveUnfinished {
		lines = append(lines, "A move of the sequencer is unfinished. Repeat `hopgate registry move-sequencer LEDGER`, or the restore that began it.")
	}
	if status.IsHandoverProvisional {
		lines = append(lines, "The replaced operator keys can still move the sequencer. Run `hopgate registry resume` while the sequencer and another ledger answer.")
	}
	if proposal := status.Proposal; proposal != nil {
		lines = append(lines, fmt.Sprintf("Revision %d (%s) is signed and not in effect. Run `hopgate registry resume`.",
			proposal.Number, proposal.Description))
	}
	if status.NeedsActivation() {
		lines = append(lines, fmt.Sprintf("Waiting for activation: %s. Run `hopgate registry resume`; on several hosts add --keys-installed once they have their new keys.",
			strings.Join(append(status.PendingLinks, status.StagedKeySets...), ", ")))
	}
	return strings.Join(lines, "\n")
}

// loadRegistry returns the newest registry.
func loadRegistry(ctx context.Context, c *command.Context) (*registry.Registry, error) {
	return deploy.LoadRegistryForList(ctx, c.Directory, c.Logf)
}

// newListCommand returns a command that prints the rows of the newest registry.
func newListCommand[T any](c *command.Context, summary string, listRows func(*registry.Registry) ([]T, error), header []string, getCells func(T) []any) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: summary, Args: cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			current, err := loadRegistry(running.Context(), c)
			if err != nil {
				return err
			}
			rows, err := listRows(current)
			if err != nil {
				return err
			}
			return command.PrintList(c, rows, header, getCells)
		},
	}
}

func addDeferFlag(target *cobra.Command, activation *rollout.Activation) {
	target.Flags().BoolVar(&activation.Deferred, "no-activate", false, "only install the change; registry resume activates it")
}

func addGraceFlag(target *cobra.Command, activation *rollout.Activation) {
	target.Flags().DurationVar(&activation.GracePeriod, "grace", 0, "how long a replaced epoch stays valid (default twice the longest floor plus 1h)")
}

// durationValue is a flag for a duration in whole milliseconds.
type durationValue ir.Duration

func (d *durationValue) Type() string { return "duration" }

func (d *durationValue) String() string { return ir.Duration(*d).Std().String() }

func (d *durationValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err == nil && (duration < 0 || duration%time.Millisecond != 0) {
		return fmt.Errorf("%s is negative or not a whole number of milliseconds", duration)
	}
	*d = durationValue(duration.Milliseconds())
	return err
}

// formatList returns items separated by commas, or fallback if there are none.
func formatList(items []string, fallback string) string {
	if len(items) == 0 {
		return fallback
	}
	return strings.Join(items, ",")
}

// formatLimit returns limit, or "-" for 0, which is no limit.
func formatLimit[T uint8 | uint32](limit T) string {
	if limit == 0 {
		return "-"
	}
	return fmt.Sprint(limit)
}
