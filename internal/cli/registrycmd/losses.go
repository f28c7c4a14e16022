package registrycmd

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const overviewPollInterval = 200 * time.Millisecond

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

// waitForRestore returns the overview of the ledger called name, once it has every restore that connection knows of.
// An earlier one would omit that restore's losses, or ask for another restore. It waits for the pending sources too,
// but after timeout returns an overview that has some.
func waitForRestore(ctx context.Context, connection *client.Client, name string, timeout time.Duration) (*client.Overview, error) {
	for deadline := time.Now().Add(timeout); ; timeutil.Sleep(ctx, overviewPollInterval) {
		overview, err := connection.GetOverview(ctx, name)
		if err != nil {
			return nil, err
		}
		expected := connection.Registry().GetLedgerByName(overview.Ledger).Incarnation
		isLate := time.Now().After(deadline)
		if ir.Incarnation(overview.Restore.GetIncarnation()) >= expected &&
			(isLate || overview.Rollback != nil || len(overview.Restore.GetPendingSources()) == 0) {
			return overview, nil
		}
		if isLate {
			return nil, ir.Errorf(ir.CodeUnavailable, "%s has not started incarnation %d yet; check `hopgate health`, "+
				"and repeat the command", overview.Ledger, expected)
		}
	}
}

func newLedgerLossesCommand(c *command.Context) *cobra.Command {
	losses := &cobra.Command{
		Use:   "losses LEDGER",
		Short: "List the sequences that a restored ledger's lost blocks may have saved or executed",
		Args:  cobra.ExactArgs(1),
	}
	timeout := losses.Flags().Duration("timeout", defaultTimeout, "time to wait until the ledger has installed its restore and knows the streams of every source")
	losses.RunE = func(running *cobra.Command, arguments []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		connection, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
		if err != nil {
			return err
		}
		defer connection.Close()
		overview, err := waitForRestore(running.Context(), connection, arguments[0], *timeout)
		if err != nil {
			return err
		}
		if stop := overview.Rollback; stop != nil {
			return ir.Errorf(ir.CodeRolledBack, "%s", stop.Detail)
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
		records := connection.RefreshRegistry(running.Context(), id).GetAllRecords()
		for _, source := range records.Ledgers {
			isOpen := func(row lossRow) bool {
				return strings.HasPrefix(row.Stream, source.Name+"/") && row.Last == (source.Incarnation+1).GetOffset()
			}
			if source.ID != id && slices.ContainsFunc(rows, isOpen) {
				c.Logf("warning: %s is retired, so the ends of its streams are unknown; `hopgate messages --all --ledger %[1]s "+
					"--to %s` lists what it sent", source.Name, overview.Ledger)
			}
		}
		for lost := range ir.Incarnation(overview.Restore.GetIncarnation()) {
			for _, destination := range records.Ledgers {
				if destination.ID != id {
					rows = appendUnopenedStreams(rows, overview.Ledger+"/"+destination.Name, records.Applications, lost)
				}
			}
		}
		dropped, err := deploy.FindDroppedBlocks(running.Context(), c.Directory, connection.Registry(), id)
		if err != nil {
			return err
		}
		for _, sentence := range dropped {
			c.Logf("%s", sentence)
		}
		err = command.PrintList(c, rows, []string{"STREAM", "FIRST", "LAST", "LOST BLOCKS MAY HAVE"},
			func(row lossRow) []any { return []any{row.Stream, row.First, row.Last, row.Unknown} })
		if pending := overview.Restore.GetPendingSources(); err == nil && len(pending) > 0 {
			return ir.Errorf(ir.CodeUnavailable, "the list is incomplete, because the streams from %s are not known yet; "+
				"check `hopgate health`, and repeat the command", strings.Join(pending, ", "))
		}
		return err
	}
	return losses
}
