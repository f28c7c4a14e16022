package explorer

import (
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// scanTimeout is how long one request searches for matches. The page then ends early, with a cursor.
	scanTimeout = 500 * time.Millisecond
	// maxScanLength is the API's page limit.
	maxScanLength = 1000
)

func parseMessageFilter(r *http.Request) (filter client.MessageFilter, err error) {
	query := r.URL.Query()
	filter = client.MessageFilter{
		Source: query.Get("ledger"), Destination: query.Get("to"), Application: query.Get("app"),
		Sender: query.Get("sender"), Channel: query.Get("channel"), OverdueOnly: query.Get("overdue") != "",
		Via: strings.Fields(strings.ReplaceAll(query.Get("via"), ",", " ")), UnknownOnly: query.Get("unknown") != "",
	}
	filter.MinSequence, err = parseNumber(r, "min_sequence", 64)
	return filter, err
}

// listUnsettled lists the sources in the registry's order. A cursor is a source's name, "/" and its page token.
func (s *server) listUnsettled(r *http.Request) (any, error) {
	filter, err := parseMessageFilter(r)
	if err != nil {
		return nil, err
	}
	firstSource, encodedToken, _ := strings.Cut(r.URL.Query().Get("cursor"), "/")
	token, err := base64.RawURLEncoding.DecodeString(encodedToken)
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "cursor is not from a page of this list: %v", err)
	}
	if _, err := s.network.Registry().ResolveLedger(firstSource); firstSource != "" && err != nil {
		return nil, err
	}
	if err := s.network.CheckFilter(r.Context(), filter); err != nil {
		return nil, err
	}
	list, all, deadline := newList[*client.Status](), s.loadOverviews(), time.Now().Add(scanTimeout)
	list.IsUpperBound = filter.Sender != "" || filter.Channel != "" || len(filter.Via) > 0 ||
		filter.OverdueOnly || filter.UnknownOnly
	for _, ledger := range s.network.Registry().GetAllRecords().Ledgers {
		if filter.Source != "" && ledger.Name != filter.Source {
			continue
		}
		polled := all[ledger.Name]
		count := countUnsettled(polled.Value.getLatest(), filter)
		list.Total += count
		var sourceToken []byte
		if ledger.Name == firstSource {
			firstSource, sourceToken = "", token
		}
		isMissing := polled.Error != "" || polled.IsLoading
		if count > 0 && firstSource == "" && list.Next == "" {
			sourceFilter := filter
			sourceFilter.Source = ledger.Name
			err := s.scanUnsettled(r.Context(), &list, sourceFilter, sourceToken, deadline)
			if isMissing = health.IsOutage(err); err != nil && !isMissing {
				return nil, err
			}
		}
		if isMissing {
			list.Missing = append(list.Missing, ledger.Name)
		}
	}
	return list, nil
}

func countUnsettled(overview *client.Overview, filter client.MessageFilter) (count uint64) {
	for _, stream := range overview.GetStreams() {
		if (filter.Destination == "" || stream.Destination == filter.Destination) &&
			(filter.Application == "" || stream.Application == filter.Application) {
			count += stream.Unsettled
		}
	}
	return count
}

// scanUnsettled adds one source's matches to list. It sets Next if the page is full or deadline has passed.
func (s *server) scanUnsettled(
	ctx context.Context, list *listView[*client.Status], filter client.MessageFilter, token []byte, deadline time.Time,
) error {
	for scanLength := 0; len(list.Rows) < pageLength && time.Now().Before(deadline); {
		room := pageLength - len(list.Rows)
		scanLength = max(scanLength, room)
		matches, next, err := s.network.ReadUnsettledPage(ctx, filter, token, scanLength)
		if err != nil {
			return err
		}
		if len(matches) > room { // A token marks only the end of a scan, so a shorter one must end the page.
			scanLength /= 4
			continue
		}
		if list.Rows, token = append(list.Rows, matches...), next; len(token) == 0 {
			return nil
		}
		scanLength = min(2*scanLength, maxScanLength)
	}
	list.Next = filter.Source + "/" + base64.RawURLEncoding.EncodeToString(token)
	return nil
}
