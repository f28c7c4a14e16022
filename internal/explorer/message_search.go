package explorer

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

func parseMessageQuery(r *http.Request) (query client.MessageQuery, err error) {
	filter, err := parseMessageFilter(r)
	if filter.OverdueOnly || filter.UnknownOnly || len(filter.Via) > 0 {
		return query, ir.Errorf(ir.CodeInvalidArgument, "this list takes none of the filters overdue, unknown and via")
	}
	parameters, now := r.URL.Query(), time.Now().UTC()
	parseTime := func(name string) time.Time {
		parsed, parseErr := timeutil.ParseTime(parameters.Get(name), now)
		if parseErr != nil {
			err = ir.Errorf(ir.CodeInvalidArgument, "%s %v", name, parseErr)
		}
		return parsed
	}
	query = client.MessageQuery{
		Source: filter.Source, Destination: filter.Destination, Application: filter.Application, Sender: filter.Sender,
		Channel: filter.Channel, MinSequence: filter.MinSequence, Since: parseTime("since"), Until: parseTime("until"),
		Verdicts: strings.Fields(strings.ReplaceAll(parameters.Get("verdict"), ",", " ")),
	}
	return query, err
}

// searchSource joins the pages after pageToken until they have pageLength messages or deadline has passed.
func (s *server) searchSource(ctx context.Context, query client.MessageQuery, pageToken string, deadline time.Time) (client.MessagePage, error) {
	var messages []client.ListedMessage
	for {
		page, err := s.network.ReadMessagePage(ctx, query, pageToken, pageLength-len(messages))
		messages, pageToken = append(messages, page.Messages...), page.NextPageToken
		if err != nil || pageToken == "" || len(messages) >= pageLength || time.Now().After(deadline) {
			page.Messages = messages
			return page, err
		}
	}
}

// listAllMessages lists the sources in the registry's order, and searches them concurrently. A cursor is a source's name,
// "/" and its page token.
func (s *server) listAllMessages(r *http.Request) (any, error) {
	query, err := parseMessageQuery(r)
	if err != nil {
		return nil, err
	}
	firstSource, pageToken, _ := strings.Cut(r.URL.Query().Get("cursor"), "/")
	for _, source := range []string{query.Source, firstSource} {
		if err := s.network.CheckFilter(r.Context(), client.MessageFilter{Source: source}); err != nil {
			return nil, err
		}
	}
	sources := []string{query.Source}
	if query.Source == "" {
		sources = nil
		for _, ledger := range s.network.Registry().GetAllRecords().Ledgers {
			sources = append(sources, ledger.Name)
		}
		sources = sources[max(slices.Index(sources, firstSource), 0):]
	}
	ctx, cancel := context.WithTimeout(r.Context(), scanTimeout+fetchTimeout)
	defer cancel()
	deadline, searches := time.Now().Add(scanTimeout), make([]func() (client.MessagePage, error), len(sources))
	for index, source := range sources {
		sourceQuery, sourceToken := query, pageToken
		sourceQuery.Source, pageToken = source, ""
		searches[index] = sync.OnceValues(func() (client.MessagePage, error) { return s.searchSource(ctx, sourceQuery, sourceToken, deadline) })
		go func() { _, _ = searches[index]() }() // The loop below gets the result.
	}
	list := newList[client.ListedMessage]()
	for index, source := range sources {
		if len(list.Rows) >= pageLength {
			list.Next = source + "/"
			break
		}
		page, err := searches[index]()
		if err != nil && !health.IsOutage(err) && ctx.Err() == nil {
			return nil, err
		} else if err != nil {
			list.Missing = append(list.Missing, source)
		}
		list.Rows = append(list.Rows, page.Messages...)
		for _, gap := range page.Gaps {
			list.addWarning(gap.Detail)
		}
		if page.NextPageToken != "" {
			list.Next = source + "/" + page.NextPageToken
			break
		}
	}
	return list, nil
}
