package messagecmd

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/health"
)

// maxRowsPerCause bounds the rows of one kind and cause without --all, so that the root cause stays visible.
const maxRowsPerCause = 10

func newHealthCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "health",
		Short: "Show what is stuck or degraded, why, and what repairs it; exit 1 if anything is stuck",
		Args:  cobra.NoArgs,
	}
	flags := target.Flags()
	strict := flags.Bool("strict", false,
		"also exit 1 if something is degraded, such as a dead replica of a working ledger")
	all := flags.Bool("all", false, "list every row, healthy links included, as --json does")
	window := flags.Duration("since", health.DefaultWindow, "how far back to report forgeries and repaired disks")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		if *window < 0 {
			return command.UsageErrorf("--since is %v, expected a duration of 0 or more", *window)
		}
		observer, err := health.NewObserver(c.Directory, network)
		if err != nil {
			return err
		}
		maxClosedCount := health.RoutineClosedChannels
		if *all || c.JSON {
			maxClosedCount = math.MaxInt
		}
		findings := health.Diagnose(observer.ObserveNetwork(ctx, *window, maxClosedCount))
		if err := ctx.Err(); err != nil {
			return err
		}
		if c.JSON {
			err = command.PrintList(c, findings, nil, nil)
		} else {
			header := []string{"KIND", "NAME", "STATUS", "SINCE", "REASON"}
			err = command.PrintList(c, formatFindings(findings, *all), header, func(row []any) []any { return row })
		}
		if err != nil {
			return err
		}
		counts, closedCount := map[health.Condition]int{}, 0
		for _, finding := range findings {
			if finding.Cause == health.CauseChannelClosed {
				closedCount++
			} else {
				counts[finding.Condition]++
			}
		}
		c.Logf("%d ok, %d degraded, %d stuck", counts[health.OK], counts[health.Degraded], counts[health.Stuck])
		if counts[health.Unknown] > 0 {
			c.Logf("%d unknown, because this client was refused or a read failed", counts[health.Unknown])
		}
		if closedCount > 0 {
			count := fmt.Sprint(closedCount)
			if slices.ContainsFunc(findings, health.Finding.OmitsClosedChannels) {
				count = "over " + count
			}
			c.Logf("closed channels: %s; each stays listed until `hopgate channel delete`, also after its messages were sent again", count)
		}
		if counts[health.Stuck]+counts[health.Unknown] > 0 || *strict && counts[health.Degraded] > 0 {
			return command.ErrReported
		}
		return nil
	})
}

// formatFindings returns the table's rows. A remedy appears once, under the first finding that has it.
func formatFindings(findings []health.Finding, showsAll bool) (rows [][]any) {
	printed := map[string]bool{}
	addNote := func(label, text string) {
		if text != "" && !printed[text] {
			printed[text], rows = label == "remedy", append(rows, []any{"", "", "", "", label + ": " + text})
		}
	}
	groupSizes := map[string]int{}
	var truncatedGroups []string
	for _, finding := range findings {
		if !showsAll && finding.Kind != health.KindLedger && finding.Kind != health.KindProcess {
			if finding.Reason == "" {
				continue
			}
			group := fmt.Sprintf("%s %s rows with the cause %s", finding.Condition, finding.Kind, finding.Cause)
			if groupSizes[group]++; groupSizes[group] > maxRowsPerCause {
				if !slices.Contains(truncatedGroups, group) {
					truncatedGroups = append(truncatedGroups, group)
				}
				continue
			}
		}
		since := formatTime(finding.Since)
		rows = append(rows, []any{finding.Kind, finding.Name, finding.Condition, since, finding.Reason})
		addNote("remedy", finding.Remedy)
		if finding.MessageID != "" {
			addNote("message", "hopgate status "+finding.MessageID)
		}
		if finding.Messages != nil {
			addNote("messages", formatMessagesCommand(finding.Messages))
		}
	}
	for _, group := range truncatedGroups {
		addNote("omitted", fmt.Sprintf("%d more %s; --all lists them", groupSizes[group]-maxRowsPerCause, group))
	}
	return rows
}
