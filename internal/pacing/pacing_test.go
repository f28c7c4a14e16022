package pacing

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	stepDuration = 10 * time.Millisecond
	batchSize    = 8 << 10
	megabyte     = 1 << 20
)

// sender offers a sublink's batches at a rate, and keeps to the allowance.
type sender struct {
	Pacer
	offeredRate, queuedCost, sentCost float64
	isBacklog                         bool
}

// receiver is a model of a leader that applies capacity per second, one finality delay after admission.
// It measures only ownCapacity, as if other processes took the rest of its CPU.
type receiver struct {
	*Controller
	capacity, ownCapacity   float64
	finalityDelay           ir.Duration
	admitted                []float64
	queuedCost, appliedCost float64
	maxLag                  time.Duration
}

func newReceiver(ownCapacity float64, finalityDelay ir.Duration) *receiver {
	return &receiver{
		Controller: NewController(), capacity: 40 * megabyte, ownCapacity: ownCapacity, finalityDelay: finalityDelay,
	}
}

// runSenders advances the model by duration, and returns the rate of each sender.
func (r *receiver) runSenders(duration time.Duration, senders ...*sender) (rates []float64) {
	r.maxLag = 0
	cost := GetCost(1, batchSize)
	for range duration / stepDuration {
		stepIndex, admittedCost := len(r.admitted), 0.0
		elapsed := time.Hour + time.Duration(stepIndex)*stepDuration
		now := ir.Time(elapsed.Milliseconds())
		if finalIndex := stepIndex - int(r.finalityDelay.Std()/stepDuration); finalIndex >= 0 {
			appliedCost := min(r.queuedCost+r.admitted[finalIndex], r.capacity*stepDuration.Seconds())
			r.queuedCost += r.admitted[finalIndex] - appliedCost
			r.appliedCost += appliedCost
		}
		lag := time.Duration(r.queuedCost / r.capacity * float64(time.Second))
		r.maxLag = max(r.maxLag, lag)
		if stepIndex%10 == 0 {
			busyTime := time.Duration(r.appliedCost / r.ownCapacity * float64(time.Second))
			r.ObserveLoad(statemachine.Load{Now: now, ApplyLag: lag, Size: int(r.appliedCost), BusyTime: busyTime})
			r.appliedCost = 0
		}
		for index, s := range senders {
			id := ir.LinkID(2 + index).Sublink(0)
			if stepIndex%10 == 0 {
				s.Allowance = r.GetAllowance(id)
			}
			s.queuedCost += s.offeredRate * stepDuration.Seconds()
			for s.queuedCost >= cost && s.Acquire(batchSize, s.isBacklog, elapsed) == 0 {
				r.RecordTransaction(batchSize)
				r.RecordBatch(id, batchSize, s.isBacklog, now)
				s.queuedCost, s.sentCost, admittedCost = s.queuedCost-cost, s.sentCost+cost, admittedCost+cost
			}
		}
		r.admitted = append(r.admitted, admittedCost)
	}
	for _, s := range senders {
		rates, s.sentCost = append(rates, s.sentCost/duration.Seconds()), 0
	}
	return rates
}

func newBacklog() *sender { return &sender{offeredRate: 1000 * megabyte, isBacklog: true} }

func expectBetween(t *testing.T, subject string, actual, low, high float64) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s is %.3f, expected %.3f to %.3f", subject, actual, low, high)
	}
}

func TestBacklogsShareTheSpareCapacity(t *testing.T) {
	for name, r := range map[string]*receiver{
		"short finality delay": newReceiver(40*megabyte, 400),
		"long finality delay":  newReceiver(40*megabyte, 12*ir.Second),
		"shared CPU":           newReceiver(120*megabyte, 400),
	} {
		t.Run(name, func(t *testing.T) {
			senders := []*sender{{offeredRate: 10 * megabyte}, newBacklog(), newBacklog()}
			r.runSenders(5*time.Second, senders...)
			rates := r.runSenders(time.Minute, senders...)
			expectBetween(t, "the rate of new batches", rates[0]/megabyte, 9.9, 10.1)
			expectBetween(t, "the used part of the spare capacity", (rates[1]+rates[2])/(30*megabyte), 0.8, 1.01)
			expectBetween(t, "the ratio of the backlogs' rates", rates[1]/rates[2], 0.9, 1.1)
			expectBetween(t, "the maximum lag", r.maxLag.Seconds(), 0, 0.25)
		})
	}
}

func TestOverloadLimitsOnlyTheLargestSublinkAndLeavesABacklogItsShare(t *testing.T) {
	r := newReceiver(60*megabyte, 400)
	senders := []*sender{{offeredRate: 5 * megabyte}, {offeredRate: 100 * megabyte}, newBacklog()}
	r.runSenders(30*time.Second, senders...)
	rates := r.runSenders(time.Minute, senders...)
	expectBetween(t, "the rate of the small sublink", rates[0]/megabyte, 4.95, 5.05)
	expectBetween(t, "the used part of the capacity", (rates[0]+rates[1]+rates[2])/r.capacity, 0.9, 1.02)
	expectBetween(t, "the share of the backlog", rates[2]/(rates[0]+rates[1]), 0.1, 0.3)
	expectBetween(t, "the maximum lag", r.maxLag.Seconds(), 0, 0.4)
	for index, expected := range []bool{false, true, true} {
		r.overloadedSince = 0
		if actual := r.GetAllowance(ir.LinkID(2 + index).Sublink(0)).IsLimited; actual != expected {
			t.Errorf("IsLimited of sender %d is %t, expected %t", index, actual, expected)
		}
	}
}

func TestStallLeavesNoLimitBehind(t *testing.T) {
	r, steady := newReceiver(40*megabyte, 400), &sender{offeredRate: 10 * megabyte}
	r.runSenders(5*time.Second, steady)
	r.capacity /= 40
	r.runSenders(2*time.Second, steady)
	r.capacity *= 40
	r.runSenders(2*time.Second, steady)
	expectBetween(t, "the waiting cost", steady.queuedCost, 0, GetCost(1, batchSize))
}
