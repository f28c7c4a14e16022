package registrycmd

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	restoreCommandName  = "restore"
	restoreTimeout      = time.Minute
	restoreSkipInterval = 500 * time.Millisecond
)

func newLedgerRestoreCommand(c *command.Context) *cobra.Command {
	restore := func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		ledgers, err := operator.RestoreLedgers(ctx)
		if err != nil {
			return err
		}
		for _, restored := range ledgers {
			c.Logf("Ledger %[1]s continues as incarnation %[2]d, with sequences above %[3]d. "+
				"`hopgate ledger losses %[1]s` lists the messages to reconcile. It refuses ordered sends and "+
				"unknown idempotency keys until `hopgate ledger reconcile %[1]s`.",
				restored.Name, restored.Incarnation, restored.Incarnation.GetOffset())
		}
		if operator.IsOffline() {
			c.Logf("No ledger runs, so only %s has this revision.", c.Directory)
		}
		c.Logf("If the replicas run from other directories, copy the revisions directory of %s into each BEFORE you "+
			"start them, and then run `hopgate ledger finish-restore %s` here.", c.Directory, strings.Join(arguments, " "))
		return nil
	}
	restoreCommand := newChangeCommand(c, restoreCommandName+" LEDGER...",
		"Start a new incarnation of ledgers that lost final blocks", cobra.MinimumNArgs(1), restore)
	runChange := restoreCommand.RunE
	restoreCommand.RunE = func(running *cobra.Command, names []string) error {
		ctx, cancel := context.WithCancel(running.Context())
		var skipper sync.WaitGroup
		defer skipper.Wait()
		defer cancel()
		skipper.Go(func() { skipRestoredWitnesses(ctx, c, names) })
		return runChange(running, names)
	}
	return restoreCommand
}

func newFinishRestoreCommand(c *command.Context) *cobra.Command {
	finish := &cobra.Command{
		Use: "finish-restore LEDGER...", Short: "Let restored ledgers serve whose replicas run from other directories",
		Args: cobra.MinimumNArgs(1),
	}
	timeout := finish.Flags().Duration("timeout", restoreTimeout, "time to wait for the ledgers' leaders")
	finish.RunE = func(running *cobra.Command, names []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(running.Context(), *timeout)
		defer cancel()
		if err := deploy.FinishRestores(ctx, c.Directory, names); err != nil {
			return err
		}
		return c.Print(map[string]any{"ledgers": names}, "No longer waiting for a restore: %s.", strings.Join(names, ", "))
	}
	return finish
}

// skipRestoredWitnesses lets the other ledgers serve without those in names until ctx ends. The restore needs them,
// and they would wait for the restored ones if they have restarted too. The operator has named every ledger that lost
// blocks, so the others have lost none. That says nothing about their clocks.
func skipRestoredWitnesses(ctx context.Context, c *command.Context, names []string) {
	var warning sync.Once
	for timeutil.Sleep(ctx, restoreSkipInterval) {
		if _, err := deploy.SkipWitnesses(ctx, c.Directory, names, nil, deploy.SkipForRestore); errors.Is(err, deploy.ErrClockAhead) {
			warning.Do(func() { c.Logf("Warning: %v.", err) })
		} else if err != nil {
			return // The change fails for the same reason, and reports it.
		}
	}
}

// lossRow is a range of a stream that the lost blocks of a restored ledger may have saved or executed.
type lossRow struct {
	Stream string `json:"stream"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
	// Unknown is "saved" for an outbound stream and "executed" for an inbound one.
	Unknown string `json:"unknown"`
	// IsUnopened is set for an outbound stream that had no message in the backup.
	IsUnopened bool `json:"unopened,omitempty"`
}

// appendUnopenedStreams adds the streams from the restored source to one destination, given as "source/destination" in
// endpoints, that rows lacks for the incarnation lost. A lost block may have opened any of them.
func appendUnopenedStreams(
	rows []lossRow, endpoints string, applications []registry.Application, lost ir.Incarnation,
) []lossRow {
	first, last := lost.GetOffset()+1, (lost + 1).GetOffset()
	for _, application := range applications {
		stream := endpoints + "/" + application.Name
		isCovering := func(row lossRow) bool { return row.Stream == stream && row.First <= last && last <= row.Last }
		if !slices.ContainsFunc(rows, isCovering) {
			rows = append(rows, lossRow{Stream: stream, First: first, Last: last, Unknown: "saved", IsUnopened: true})
		}
	}
	return rows
}

func newLedgerLossesCommand(c *command.Context) *cobra.Command {
	listLosses := func(running *cobra.Command, arguments []string) error {
		connection, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
		if err != nil {
			return err
		}
		defer connection.Close()
		overview, err := connection.GetOverview(running.Context(), arguments[0])
		if err != nil {
			return err
		}
		if stop := overview.Rollback; stop != nil {
			return ir.Errorf(ir.CodeRolledBack, "%s", stop.Detail)
		}
		if pending := overview.Restore.GetPendingSources(); len(pending) > 0 {
			c.Logf("The streams from %s are not known yet.", strings.Join(pending, ", "))
		}
		var rows []lossRow
		for _, lost := range overview.Restore.GetUnknownRanges() {
			row := lossRow{
				Stream: lost.Source + "/" + lost.Destination + "/" + lost.Application,
				First:  lost.First, Last: lost.Last, Unknown: "executed",
			}
			if lost.Source == overview.Ledger {
				row.Unknown = "saved"
			}
			rows = append(rows, row)
		}
		id, err := connection.Registry().ResolveLedger(overview.Ledger)
		if err != nil {
			return err
		}
		records := connection.RefreshRegistry(running.Context(), id).Records()
		for lost := range ir.Incarnation(overview.Restore.GetIncarnation()) {
			for _, destination := range records.Ledgers {
				if destination.ID != id {
					rows = appendUnopenedStreams(rows, overview.Ledger+"/"+destination.Name, records.Applications, lost)
				}
			}
		}
		return command.PrintList(c, rows, []string{"STREAM", "FIRST", "LAST", "LOST BLOCKS MAY HAVE"},
			func(row lossRow) []any { return []any{row.Stream, row.First, row.Last, row.Unknown} })
	}
	return &cobra.Command{
		Use:   "losses LEDGER",
		Short: "List the sequences that a restored ledger's lost blocks may have saved or executed",
		Args:  cobra.ExactArgs(1), RunE: listLosses,
	}
}
