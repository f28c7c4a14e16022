package messagecmd

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

var errLimitExceeded = errors.New("more messages match than --limit")

// messageSearch has the flags of `messages --all`.
type messageSearch struct {
	isEnabled                                bool
	verdicts, since, until, archiveDirectory string
	limit                                    uint
}

type messageRow struct {
	client.ListedMessage
	IsArchived bool `json:"archived,omitempty"`
}

func addSearchFlags(target *cobra.Command) *messageSearch {
	s, flags := &messageSearch{}, target.Flags()
	flags.BoolVar(&s.isEnabled, "all", false, "list the settled messages too, newest first, with their verdicts")
	flags.StringVar(&s.verdicts, "verdict", "", "with --all: only these `verdicts`, such as failed,application_error or pending")
	flags.StringVar(&s.since, "since", "", "with --all: only from this `time` on, such as 2h (ago), 2027-01-31 or 2027-01-31T08:00:00Z")
	flags.StringVar(&s.until, "until", "", "with --all: only before this `time`")
	flags.StringVar(&s.archiveDirectory, "archive", "", "with --all: read the messages that the sources have pruned from this archive `directory`")
	flags.UintVar(&s.limit, "limit", 0, "with --all: print at most this many messages (default: all)")
	return s
}

func (s *messageSearch) buildQuery(filter client.MessageFilter) (query client.MessageQuery, err error) {
	query = client.MessageQuery{
		Source: filter.Source, Destination: filter.Destination, Application: filter.Application, Sender: filter.Sender,
		Channel: filter.Channel, MinSequence: filter.MinSequence, Verdicts: splitList(s.verdicts),
	}
	now := time.Now()
	if query.Since, err = timeutil.ParseTime(s.since, now); err != nil {
		return query, command.UsageErrorf("--since %v", err)
	}
	if query.Until, err = timeutil.ParseTime(s.until, now); err != nil {
		return query, command.UsageErrorf("--until %v", err)
	}
	return query, nil
}

func (s *messageSearch) listMessages(
	ctx context.Context, network *client.Client, query client.MessageQuery, visit func(client.ListedMessage, bool) error,
) ([]client.ListGap, error) {
	if s.archiveDirectory == "" {
		return network.ListMessages(ctx, query, func(message client.ListedMessage) error { return visit(message, false) })
	}
	reader, err := archive.OpenReader(s.archiveDirectory)
	if err != nil {
		return nil, err
	}
	return reader.ListMessages(ctx, network, query, visit)
}

func (s *messageSearch) printMessages(ctx context.Context, c *command.Context, network *client.Client, filter client.MessageFilter) error {
	query, err := s.buildQuery(filter)
	if err != nil {
		return err
	}
	list := newListPrinter(c, []string{"ID", "VERDICT", "TIME", "SENDER", "CHANNEL", "RESULT"}, func(row messageRow) []any {
		return []any{
			row.ID, row.Verdict, formatTime(row.Time), cmp.Or(row.Sender, row.Caller, "-"),
			cmp.Or(row.Channel, "-"), cmp.Or(previewPayload(row.Result), "-"),
		}
	})
	var rowCount uint
	gaps, err := s.listMessages(ctx, network, query, func(message client.ListedMessage, isArchived bool) error {
		if rowCount++; s.limit > 0 && rowCount > s.limit {
			return errLimitExceeded
		}
		return list.add(messageRow{ListedMessage: message, IsArchived: isArchived})
	})
	if errors.Is(err, errLimitExceeded) {
		gaps, err = append(gaps, client.ListGap{Detail: err.Error()}), nil
	}
	if err := list.finish(err); err != nil {
		return err
	}
	for _, gap := range gaps {
		if s.archiveDirectory == "" && (gap.Cause == client.GapPruned || gap.Cause == client.GapOlderRules || gap.Cause == client.GapRetired) {
			gap.Detail += "; --archive DIR reads an archive"
		}
		c.Logf("warning: the list is not exact: %s", gap.Detail)
	}
	if slices.ContainsFunc(gaps, func(gap client.ListGap) bool { return gap.Cause == client.GapUnavailable }) {
		return ir.Errorf(ir.CodeUnavailable, "the list lacks messages of the sources that do not answer")
	}
	return nil
}
