package explorer

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
)

const (
	pageLength = 50
	// codeForgeries selects the refusals of all codes that pass health.IsForgery.
	codeForgeries = "forgeries"
)

// listView is one page of a list.
type listView[T any] struct {
	Rows []T `json:"rows"`
	// Total counts the rows of all pages. With IsUpperBound it counts those to which the filter is applied.
	Total        uint64 `json:"total"`
	IsUpperBound bool   `json:"upper_bound,omitempty"`
	// Next is the cursor parameter of the next page, or empty.
	Next string `json:"next,omitempty"`
	// Missing lists the ledgers that have not answered.
	Missing []string `json:"missing"`
	// IsLoading is set until a diagnosis is complete that covers each ledger that does not answer.
	IsLoading bool `json:"loading,omitempty"`
	// IsPruned is set if older rows may have existed.
	IsPruned bool `json:"pruned,omitempty"`
	// Warnings says how else the rows differ from what the request has asked for.
	Warnings []string `json:"warnings,omitempty"`
	// Counts has the number of rows for each value of the list's main filter. A refusal counts with its repeats.
	Counts map[string]int `json:"counts"`
}

func newList[T any]() listView[T] {
	return listView[T]{Rows: []T{}, Missing: []string{}, Counts: map[string]int{}}
}

// addWarning ignores an empty warning.
func (l *listView[T]) addWarning(warning string) {
	if warning != "" {
		l.Warnings = append(l.Warnings, warning)
	}
}

// setPage takes the page at offset from rows, which are at least the first offset + pageLength of Total.
func (l *listView[T]) setPage(rows []T, offset int) {
	l.Rows = append(l.Rows, rows[min(offset, len(rows)):min(offset+pageLength, len(rows))]...)
	if uint64(offset+pageLength) < l.Total {
		l.Next = strconv.Itoa(offset + pageLength)
	}
}

// listRequest has the parameters that the lists in memory share.
type listRequest struct {
	textFilter
	ledger string
	offset int
}

// parseNumber returns the value of the optional parameter called name, which has at most bitSize bits.
func parseNumber(r *http.Request, name string, bitSize int) (uint64, error) {
	text := cmp.Or(r.URL.Query().Get(name), "0")
	number, err := strconv.ParseUint(text, 10, bitSize)
	if err != nil {
		return 0, ir.Errorf(ir.CodeInvalidArgument, "%s is %.40q, expected a number below 2^%d", name, text, bitSize)
	}
	return number, nil
}

func (s *server) parseListRequest(r *http.Request) (listRequest, error) {
	offset, err := parseNumber(r, "cursor", 30)
	request := listRequest{ledger: r.URL.Query().Get("ledger"), textFilter: newTextFilter(r), offset: int(offset)}
	if err == nil && request.ledger != "" {
		_, err = s.network.Registry().ResolveLedger(request.ledger)
	}
	return request, err
}

func (r listRequest) matchLedger(names ...string) bool {
	return r.ledger == "" || slices.Contains(names, r.ledger)
}

// textFilter is the parameter q in lower case.
type textFilter string

func newTextFilter(r *http.Request) textFilter {
	return textFilter(strings.ToLower(r.URL.Query().Get("q")))
}

func (f textFilter) matchText(fields ...string) bool {
	return f == "" || slices.ContainsFunc(fields, func(field string) bool {
		return strings.Contains(strings.ToLower(field), string(f))
	})
}

func (s *server) listProblems(r *http.Request) (any, error) {
	request, err := s.parseListRequest(r)
	if err != nil {
		return nil, err
	}
	current, err := s.loadSnapshot()
	if err != nil {
		return nil, err
	}
	list, kind := newList[health.Finding](), health.Kind(r.URL.Query().Get("kind"))
	if kind != "" && !slices.Contains(health.Kinds, kind) {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "kind is %.40q, expected one of %v", kind, health.Kinds)
	}
	for _, ledger := range current.view.Ledgers {
		// The filter does not apply: a source reports the streams and closed channels that lead to another ledger.
		if ledger.isSilent() || slices.ContainsFunc(current.problems, func(finding health.Finding) bool {
			// A diagnosis can notice an outage before the read of the overview times out.
			return finding.Kind == health.KindLedger && finding.Name == ledger.Name &&
				finding.Condition == health.Stuck && finding.SilentReplicaCount > 0
		}) {
			list.Missing = append(list.Missing, ledger.Name)
		}
	}
	problems, isLoading := current.problems, false
	if kind == health.KindChannel {
		problems, isLoading = s.completeChannels(problems)
	}
	var rows []health.Finding
	for _, finding := range problems {
		// The filters do not apply, because an omitted channel may match them.
		if kind == health.KindChannel && finding.Kind == kind && finding.Cause == health.CauseListIncomplete {
			list.addWarning(finding.Reason + "; " + finding.Remedy)
		}
		if request.matchLedger(finding.Ledgers...) &&
			request.matchText(finding.Name, finding.Reason, string(finding.Cause)) {
			list.Counts[string(finding.Kind)]++
			if kind == "" || finding.Kind == kind {
				rows = append(rows, finding)
			}
		}
	}
	list.Total, list.IsLoading = uint64(len(rows)), current.view.IsDiagnosing || isLoading
	list.setPage(rows, request.offset)
	return list, nil
}

type refusalView struct {
	*client.Refusal
	Ledger    string `json:"ledger"`
	IsForgery bool   `json:"forgery,omitempty"`
}

// refusalLog is a ledger's refusals, with the result of health.DescribeUnlistedRefusals.
type refusalLog struct {
	entries []client.Refusal
	warning string
}

func newRefusalLog(overview *client.Overview, entries []client.Refusal) refusalLog {
	return refusalLog{entries: entries, warning: health.DescribeUnlistedRefusals(overview, entries)}
}

// fetchRefusals reads the counters first, so that a refusal in between does not count as unlisted.
func (s *server) fetchRefusals(ctx context.Context, ledgerName string) (refusalLog, error) {
	overview, err := s.network.GetOverview(ctx, ledgerName)
	if err != nil {
		return refusalLog{}, err
	}
	entries, err := s.observer.ReadRefusals(ctx, ledgerName)
	return newRefusalLog(overview, entries), err
}

func (s *server) listRefusals(r *http.Request) (any, error) {
	request, err := s.parseListRequest(r)
	if err != nil {
		return nil, err
	}
	results := loadAll(s, func(caches *ledgerCaches) *cache[refusalLog] { return &caches.refusals })
	return buildRefusalList(results, request, r.URL.Query().Get("code")), nil
}

// buildRefusalList lists the newest refusals first. A code other than "" selects refusals.
func buildRefusalList(
	results map[string]result[refusalLog],
	request listRequest,
	code string,
) listView[refusalView] {
	list := newList[refusalView]()
	var rows []refusalView
	for name, polled := range results {
		if !request.matchLedger(name) {
			continue
		}
		if polled.IsLoading || polled.Error != "" {
			list.Missing = append(list.Missing, name)
		}
		list.IsPruned = list.IsPruned || len(polled.Value.entries) > 0 && polled.Value.entries[0].Index > 1
		list.addWarning(polled.Value.warning)
		rowLimit := len(rows) + request.offset + pageLength
		for index := range slices.Backward(polled.Value.entries) {
			row := refusalView{Refusal: &polled.Value.entries[index], Ledger: name}
			displayedCode := strings.ReplaceAll(string(row.Code), "_", " ")
			if !request.matchText(row.ID, row.Detail, string(row.Code), displayedCode) {
				continue
			}
			refusalCount := int(max(row.Count, 1))
			list.Counts[string(row.Code)] += refusalCount
			if row.IsForgery = row.Link != nil && health.IsForgery(row.Code); row.IsForgery {
				list.Counts[codeForgeries] += refusalCount
			}
			if code == "" || code == string(row.Code) || code == codeForgeries && row.IsForgery {
				if list.Total++; len(rows) < rowLimit {
					rows = append(rows, row)
				}
			}
		}
	}
	slices.Sort(list.Missing)
	slices.Sort(list.Warnings)
	slices.SortFunc(rows, func(a, b refusalView) int {
		return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(b.Index, a.Index))
	})
	list.setPage(rows, request.offset)
	return list
}
