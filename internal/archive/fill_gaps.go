package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// GapArchive is the cause of a gap that a defect of the archive leaves.
const GapArchive client.GapCause = "archive"

// ListMessages is network.ListMessages that continues in the archive for the sources that have gaps. An archived message
// has its destination's verdict and time, and no caller. The result has the gaps that the archive cannot fill.
func (r *Reader) ListMessages(
	ctx context.Context, network *client.Client, query client.MessageQuery, visit func(message client.ListedMessage, isArchived bool) error,
) ([]client.ListGap, error) {
	if archived, live := r.Registry.Network(), network.Registry().Network(); archived != live {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "%s is the archive of network %s, and this is network %s", r.directory, archived, live)
	}
	f := &gapFiller{Reader: r, network: network, listed: map[ir.Stream]*roaring64.Bitmap{}, visit: visit}
	gaps, err := network.ListMessages(ctx, query, func(message client.ListedMessage) error {
		id, err := network.ParseMessageID(ctx, message.ID)
		if err != nil {
			return err
		}
		f.markListed(id)
		return visit(message, false)
	})
	if err != nil || len(gaps) == 0 {
		return gaps, err
	}
	f.filter = outcomelog.Filter{
		Application: query.Application, Sender: query.Sender, Channel: query.Channel, MinSequence: query.MinSequence,
		Since: query.Since, Until: query.Until,
	}
	verdicts, parseErr := outcomelog.ParseVerdicts(query.Verdicts)
	if f.filter.Verdicts = verdicts; parseErr != nil {
		return nil, parseErr
	}
	// A source that does not answer cannot check the names.
	names := client.MessageFilter{Destination: query.Destination, Application: query.Application, Sender: query.Sender}
	if err := network.CheckFilter(ctx, names); err != nil {
		return nil, err
	}
	current := network.Registry()
	destinations := slices.DeleteFunc(slices.Clone(current.GetAllRecords().Ledgers), func(ledger registry.Ledger) bool {
		return query.Destination != "" && query.Destination != ledger.Name
	})
	hasRestoredDestination := slices.ContainsFunc(destinations, func(ledger registry.Ledger) bool { return ledger.Incarnation > 0 })
	sources := map[ir.LedgerID]bool{}
	for _, gap := range gaps {
		if sources[current.GetLedgerByName(gap.Source).ID] = true; gap.End.After(f.end) {
			f.end = gap.End
		}
		if hasRestoredDestination || !f.hasOnlyDecidedMessages(ctx, gap) {
			gap.Detail += ", and the archive has only the messages that a destination decided"
			f.gaps = append(f.gaps, gap)
		}
	}
	for index := range destinations {
		if len(sources) > 1 || !sources[destinations[index].ID] {
			if err := f.scanDestination(ctx, &destinations[index], sources); err != nil {
				return nil, err
			}
		}
	}
	return f.gaps, nil
}

// gapFiller lists the archived messages that the sources have not listed.
type gapFiller struct {
	*Reader
	network *client.Client
	filter  outcomelog.Filter
	listed  map[ir.Stream]*roaring64.Bitmap
	visit   func(client.ListedMessage, bool) error
	// end is the latest End of the sources' gaps.
	end time.Time
	// gaps has the gaps that remain.
	gaps []client.ListGap
}

// markListed reports whether id was not listed before.
func (f *gapFiller) markListed(id ir.MessageID) bool {
	if f.listed[id.Stream] == nil {
		f.listed[id.Stream] = roaring64.New()
	}
	return f.listed[id.Stream].CheckedAdd(id.Sequence)
}

func (f *gapFiller) addGap(format string, arguments ...any) {
	f.gaps = append(f.gaps, client.ListGap{Cause: GapArchive, End: f.end, Detail: fmt.Sprintf(format, arguments...)})
}

// hasOnlyDecidedMessages reports whether gap has no unsettled message, no lost one and no ID conflict.
func (f *gapFiller) hasOnlyDecidedMessages(ctx context.Context, gap client.ListGap) bool {
	if gap.Cause != client.GapPruned && gap.Cause != client.GapOlderRules {
		return false
	}
	overview, err := f.network.GetOverview(ctx, gap.Source)
	return err == nil && overview.GetTotals().GetIdConflicts() == 0
}

func (f *gapFiller) scanDestination(ctx context.Context, destination *registry.Ledger, sources map[ir.LedgerID]bool) error {
	hasUnknownCallers := false
	coverage, err := f.listDecisions(destination, sources, f.filter, func(entry *outcomelog.Entry, decidedAt ir.Time) error {
		id := ir.MessageID{Stream: entry.Stream, Sequence: entry.Sequence}
		if !f.markListed(id) || ctx.Err() != nil {
			return ctx.Err()
		}
		hasUnknownCallers = hasUnknownCallers || f.filter.Sender != "" && entry.Sender == ""
		return f.visit(client.ListedMessage{
			ID: f.network.FormatMessageID(id), State: client.State(entry.Verdict.GetStatus()), Verdict: entry.Verdict.String(),
			Result: slices.Clone(entry.Result), Sender: entry.Sender, Channel: entry.Channel, Time: decidedAt.Std().UTC(),
		}, true)
	})
	if err != nil {
		return err
	}
	if hasUnknownCallers {
		f.addGap("the archive records no caller, so the list has every application's archived messages to %s, not only those of %s",
			destination.Name, f.filter.Sender)
	}
	if defects := slices.Compact(slices.Sorted(slices.Values(coverage.Defects))); len(defects) > 0 {
		f.addGap("the archive's history of %s is incomplete or unverified: %s",
			destination.Name, strings.Join(defects[:min(len(defects), maxListedDefects)], "; "))
	}
	if !coverage.LastTime.After(f.end) && (f.filter.Until.IsZero() || coverage.LastTime.Before(f.filter.Until)) {
		if bounds, err := f.network.GetLogBounds(ctx, destination.Name, client.LogHistory); err != nil || max(coverage.NextIndex, 1) < bounds.Next {
			f.addGap("the archive may lack the newer history of %s; run `hopgate archive` for it", destination.Name)
		}
	}
	return nil
}
