package admission

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

// Limits on the refusal reports that a leader puts into blocks. What exceeds them is counted into
// the next report of the same code and link, which FlushReports makes if no refusal does.
const (
	reportsPerSecond, reportBurst           = 1, 32
	totalReportsPerSecond, totalReportBurst = 100, 512
)

type reportKey struct {
	link ir.LinkID
	code ir.Code
}

type reportLimit struct {
	budget quota.TokenBucket
	count  uint64
	// first describes the first of the count refusals that are not reported yet.
	first ir.Refusal
}

// reportRefusal returns the transaction that logs a refusal at admission, or nil.
func (c *Controller) reportRefusal(transaction ir.Transaction, err *ir.Error, now ir.Time) []byte {
	if limit := c.countRefusal(transaction, err); limit != nil {
		return c.takeReport(limit, now)
	}
	return nil
}

// countRefusal adds a refusal to the next report of its kind. It returns nil if the refusal is not logged.
func (c *Controller) countRefusal(transaction ir.Transaction, err *ir.Error) *reportLimit {
	if !prepare.IsLogged(transaction, err) {
		return nil
	}
	key := reportKey{link: prepare.GetLink(transaction), code: err.Code}
	if c.parts.Block.Registry.GetProfile(key.link) == nil || key.link.IsSettlement() {
		key.link = 0 // keeps the number of keys bounded
	}
	limit := c.view.reports[key]
	if limit == nil {
		limit = &reportLimit{}
		c.view.reports[key] = limit
	}
	if limit.count++; limit.count == 1 {
		limit.first = prepare.DescribeRefusal(transaction, err)
	}
	return limit
}

// FlushReports implements the method of statemachine.Machine.
func (c *Controller) FlushReports(now ir.Time) (reports [][]byte, hasMore bool) {
	for _, key := range slices.SortedFunc(maps.Keys(c.view.reports), func(a, b reportKey) int {
		return cmp.Or(cmp.Compare(a.link, b.link), cmp.Compare(a.code, b.code))
	}) {
		if limit := c.view.reports[key]; limit.count > 0 {
			if report := c.takeReport(limit, now); report != nil {
				reports = append(reports, report)
			} else {
				hasMore = true
			}
		}
	}
	return reports, hasMore
}

// takeReport returns the report of the refusals that limit has counted, or nil if that exceeds a rate.
func (c *Controller) takeReport(limit *reportLimit, now ir.Time) []byte {
	if limit.budget.Refill(now, reportsPerSecond, reportBurst) <= 0 ||
		c.view.reportBudget.Refill(now, totalReportsPerSecond, totalReportBurst) <= 0 {
		return nil
	}
	limit.budget.Add(-1)
	c.view.reportBudget.Add(-1)
	report := ir.RefusalReport{Refusal: limit.first}
	report.Refusal.Count, limit.count = limit.count, 0
	return report.Encode()
}
