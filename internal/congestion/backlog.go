package congestion

import "github.com/fallowmere/hopgate/ir"

// RaiseDebt makes the debt of client at the queue of load at least its Cost.
func (t *Table) RaiseDebt(client string, load Load, now ir.Time) {
	l := t.openLoadLimiter(load, now)
	if l.debts.repay(l.rate, now); load.Cost > l.debts.byClient[client] {
		l.debts.addCost(client, load.Cost-l.debts.byClient[client], l.rate, now)
	}
}

// ClearDebts ends the debts at the rate limit of each link that isUnlimited.
func (t *Table) ClearDebts(isUnlimited func(ir.LinkID) bool) {
	for queue, l := range t.limiters {
		if l.isFixed && isUnlimited(queue.Link) {
			l.debts = debts{}
		}
	}
}
