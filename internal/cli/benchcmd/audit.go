package benchcmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/audit/live"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
)

func newAuditCommand(c *command.Context) *cobra.Command {
	var strict, requireSettled bool
	var clockTolerance time.Duration
	auditCommand := &cobra.Command{
		Use:   "audit",
		Short: "Check the client histories and the ledgers' events against the five promises",
		Long: "Check the client histories in DIR/histories and the ledgers' retained events against the five promises.\n" +
			"Exits 1 on a violation, or if a ledger cannot be read.",
		Args: cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			if clockTolerance < 0 {
				return command.UsageErrorf("--clock-tolerance is %v, expected at least 0", clockTolerance)
			}
			networkClient, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
			if err != nil {
				return err
			}
			defer networkClient.Close()
			expectation := audit.ExpectNothing
			if requireSettled {
				expectation = audit.ExpectSettled
			}
			c.ShowProgress("Reading the histories and the events of %d ledgers", len(networkClient.Registry().Records().Ledgers))
			report, err := live.Run(running.Context(), networkClient, c.Directory, expectation, ir.Duration(clockTolerance.Milliseconds()))
			c.ShowProgress("")
			if err != nil {
				return err
			}
			if err := c.Print(report, "%s", strings.TrimSpace(report.FormatText())); err != nil {
				return err
			}
			hasUnreadLog := slices.ContainsFunc(report.Gaps, func(gap audit.Gap) bool { return gap.Last == 0 })
			return checkReport(report, strict || hasUnreadLog)
		},
	}
	flags := auditCommand.Flags()
	flags.BoolVar(&strict, "strict", false, "also exit 1 if pruning or a restore made anything unverifiable")
	flags.BoolVar(&requireSettled, "require-settled", false, "count a message that is not settled as a violation rather than as pending")
	flags.DurationVar(&clockTolerance, "clock-tolerance", 0, clockToleranceUsage)
	return auditCommand
}

// checkReport fails on a violation and, with requireComplete, on anything unverifiable.
func checkReport(report *audit.Report, requireComplete bool) error {
	switch {
	case report.Violations > 0:
		return fmt.Errorf("the audit found %d violations", report.Violations)
	case requireComplete && report.Unverifiable > 0 && report.GapCount == 0 && len(report.Restores) > 0:
		return fmt.Errorf("the audit is incomplete, because a restore may have lost events of %d messages", report.Unverifiable)
	case requireComplete && report.GetVerdict() != audit.VerdictClean:
		return errors.New("the audit is incomplete, because parts of the event logs could not be read; start the ledgers that are down, or raise their event_bytes limit")
	}
	return nil
}
