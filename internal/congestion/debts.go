package congestion

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// burstDuration is how far ahead of its rate a client may be. It exceeds the interval between a producer's transactions.
	burstDuration = 0.25
	// A refused client waits until it has half of that burst again. maxWait lets it notice that the rate has risen.
	minWait, maxWait = 0.02, 2.0
	// minRepayInterval bounds the work of a leader with many clients.
	minRepayInterval ir.Duration = 10
)

// debts divides a rate max-min fairly among clients. Each has a debt of the cost that it was admitted, and all debts are
// repaid at equal rates, so a client that stays below an equal part accumulates none.
type debts struct {
	byClient map[string]float64
	repaidAt ir.Time
}

func (d *debts) repay(rate float64, now ir.Time) {
	elapsed := now.Sub(d.repaidAt)
	if elapsed < minRepayInterval {
		return
	}
	d.repaidAt = now
	repaid := divideFairly(slices.Sorted(maps.Values(d.byClient)), rate*toSeconds(elapsed))
	for client, debt := range d.byClient {
		if d.byClient[client] = debt - repaid; debt <= repaid {
			delete(d.byClient, client)
		}
	}
}

// getWait returns the seconds until client may add to its debt, and its part of rate until then.
func (d *debts) getWait(client string, rate float64, now ir.Time) (wait, clientRate float64) {
	d.repay(rate, now)
	debt := d.byClient[client]
	if debt <= burstDuration*rate/float64(max(len(d.byClient), 1)) {
		return 0, rate
	}
	var sharedDebt float64
	for _, other := range slices.Sorted(maps.Values(d.byClient)) { // The sum must not depend on the order of the map.
		sharedDebt += min(other, debt)
	}
	return min(max(sharedDebt/rate-burstDuration/2, minWait), maxWait), rate * debt / sharedDebt
}

func (d *debts) addCost(client string, cost, rate float64, now ir.Time) {
	if d.repay(rate, now); d.byClient == nil {
		d.byClient = map[string]float64{}
	}
	if d.byClient[client] += cost; d.byClient[client] <= 0 {
		delete(d.byClient, client)
	}
}
