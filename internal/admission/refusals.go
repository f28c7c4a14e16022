package admission

import (
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// Limits on the refusal reports that a leader puts into blocks. What exceeds them is counted into
// the next report of the same code and link.
const (
	reportsPerSecond, reportBurst           = 1, 32
	totalReportsPerSecond, totalReportBurst = 100, 512
)

// refusalReporter puts the refusals at admission into the refusal log, at a bounded rate.
type refusalReporter struct {
	state  State
	limits map[reportKey]*reportLimit
	budget share.TokenBucket
}

type reportKey struct {
	link ir.LinkID
	code ir.Code
}

type reportLimit struct {
	budget share.TokenBucket
	count  uint64
}

// reportRefusal returns the transaction that logs a refusal, or nil.
func (r *refusalReporter) reportRefusal(transaction ir.Transaction, err *ir.Error, now ir.Time) []byte {
	link, isLogged := r.state.ClassifyRefusal(transaction, err)
	if !isLogged {
		return nil
	}
	key := reportKey{link: link, code: err.Code}
	if r.state.GetRegistry().GetProfile(link) == nil || link.IsSettlement() {
		key.link = 0 // keeps the number of keys bounded
	}
	limit := r.limits[key]
	if limit == nil {
		limit = &reportLimit{}
		r.limits[key] = limit
	}
	limit.count++
	if limit.budget.Refill(now, reportsPerSecond, reportBurst) <= 0 ||
		r.budget.Refill(now, totalReportsPerSecond, totalReportBurst) <= 0 {
		return nil
	}
	limit.budget.Add(-1)
	r.budget.Add(-1)
	report := ir.RefusalReport{Refusal: r.state.DescribeRefusal(transaction, err)}
	report.Refusal.Count, limit.count = limit.count, 0
	return report.Encode()
}
