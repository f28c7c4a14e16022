package congestion

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

const (
	heavyLink, lightLink ir.LinkID = 2, 4
	// The modelled ledger applies one batch per applyInterval.
	applyInterval, modelBatchWork = 10, 1000
)

// batchModel is a ledger with a BatchQueue, and the outboxes of its inbound links.
type batchModel struct {
	queue         BatchQueue
	finalityDelay ir.Duration
	// commitDelay is a lag that does not depend on the load. The ledger applies nothing before stalledUntil.
	commitDelay  ir.Duration
	stalledUntil ir.Time
	// burstInterval is the time between the steps in which the ledger applies the batches for which it has had time.
	burstInterval ir.Duration
	// syncDuration, unless 0, is that of each log write. A batch is committed by the first write that starts after its admission.
	syncDuration ir.Duration

	now      ir.Time
	outboxes [lightLink + 1][]ir.Time
	retryAt  [lightLink + 1]ir.Time
	pending  []modelBatch
	sequence uint64
	batchResults
}

type modelBatch struct {
	link            ir.LinkID
	sequence        uint64
	madeAt, finalAt ir.Time
}

type batchResults struct {
	appliedCounts, refusalCounts [lightLink + 1]int
	maxOverheads                 [lightLink + 1]ir.Duration
}

func newBatchModel(finalityDelay ir.Duration) *batchModel {
	return &batchModel{finalityDelay: finalityDelay, burstInterval: applyInterval, now: modelStart}
}

// run offers a tenth of the capacity on lightLink and heavyPercent of it on heavyLink.
func (m *batchModel) run(heavyPercent int64, duration ir.Duration) batchResults {
	m.batchResults = batchResults{}
	for step := range int64(duration / applyInterval) {
		m.now = m.now.Add(applyInterval)
		for link, percent := range [...]int64{heavyLink: heavyPercent, lightLink: 10} {
			for range (step+1)*percent/100 - step*percent/100 {
				m.outboxes[link] = append(m.outboxes[link], m.now)
			}
			m.submitBatches(ir.LinkID(link))
		}
		if m.now >= m.stalledUntil && m.now.Sub(modelStart)%m.burstInterval == 0 {
			m.applyBatches()
		}
	}
	return m.batchResults
}

func (m *batchModel) submitBatches(link ir.LinkID) {
	for len(m.outboxes[link]) > 0 && m.now >= m.retryAt[link] {
		if wait := m.queue.GetWait(link, m.now); wait > 0 {
			m.refusalCounts[link]++
			m.retryAt[link] = m.now.Add(wait)
			return
		}
		m.sequence++
		m.queue.AddBatch(link, m.sequence, modelBatchWork, m.now)
		m.pending = append(m.pending, modelBatch{link, m.sequence, m.outboxes[link][0], m.now.Add(m.finalityDelay)})
		m.outboxes[link] = m.outboxes[link][1:]
	}
}

func (m *batchModel) isApplicable(batch modelBatch) bool {
	if m.syncDuration > 0 && batch.finalAt.Add(-m.finalityDelay).Sub(modelStart)/m.syncDuration+2 > m.now.Sub(modelStart)/m.syncDuration {
		return false
	}
	return batch.finalAt.Add(m.commitDelay) <= m.now
}

func (m *batchModel) applyBatches() {
	for count := m.burstInterval / applyInterval; count > 0 && len(m.pending) > 0 && m.isApplicable(m.pending[0]); count-- {
		batch := m.pending[0]
		m.pending = m.pending[1:]
		m.queue.FinishBatch(batch.link, batch.sequence, batch.finalAt, m.now.Sub(batch.finalAt))
		m.appliedCounts[batch.link]++
		m.maxOverheads[batch.link] = max(m.maxOverheads[batch.link], m.now.Sub(batch.madeAt)-m.finalityDelay)
	}
}

func TestSaturatedLedgerDelaysOnlyItsHeavyLinkAndStaysBusy(t *testing.T) {
	const duration = ir.Minute
	for _, finalityDelay := range []ir.Duration{200, 400, 1000} {
		for _, burstInterval := range []ir.Duration{applyInterval, 300} {
			m := newBatchModel(finalityDelay)
			m.burstInterval = burstInterval
			m.run(200, 10*ir.Second)
			results := m.run(200, duration)
			usedPercent := 100 * (results.appliedCounts[heavyLink] + results.appliedCounts[lightLink]) / int(duration/applyInterval)
			if results.maxOverheads[lightLink] > ir.Second || results.refusalCounts[lightLink] > 0 || usedPercent < 95 {
				t.Errorf("finalityDelay %d, burstInterval %d: %+v and %d%% of the capacity, expected a light link within 1 s and 95%%",
					finalityDelay, burstInterval, results, usedPercent)
			}
		}
	}
}

func TestStallSetsNoWindow(t *testing.T) {
	for _, finalityDelay := range []ir.Duration{400, 2000, 12_000} {
		for _, stall := range []ir.Duration{600, 1000, 3000} {
			m := newBatchModel(finalityDelay)
			m.run(50, 20*ir.Second)
			m.stalledUntil = m.now.Add(stall)
			if results := m.run(50, 30*ir.Second); results.refusalCounts[heavyLink] > 0 {
				t.Errorf("finalityDelay %d, stall %d: %+v, expected no refusal", finalityDelay, stall, results)
			}
		}
	}
}

func TestWindowDoesNotLengthenTheDrainOfABacklog(t *testing.T) {
	for _, finalityDelay := range []ir.Duration{400, 2000, 12_000} {
		for _, outage := range []ir.Duration{1000, 5000, 30_000} {
			m := newBatchModel(finalityDelay)
			m.run(50, 20*ir.Second)
			m.retryAt[heavyLink] = m.now.Add(outage)
			// The backlog grows at 50% of the capacity, and drains at the spare 40%.
			m.run(50, outage+finalityDelay+outage*5/4+500)
			if results := m.run(50, 30*ir.Second); results.maxOverheads[heavyLink] > 500 {
				t.Errorf("finalityDelay %d, outage %d: %+v after the drain", finalityDelay, outage, results)
			}
		}
	}
}

func TestWindowToleratesALagThatDoesNotDependOnTheLoad(t *testing.T) {
	for _, delays := range [][2]ir.Duration{{300, 0}, {500, 0}, {2000, 0}, {0, 300}, {0, 500}, {0, 1000}} {
		m := newBatchModel(400)
		m.run(50, 5*ir.Second)
		m.commitDelay, m.syncDuration = delays[0], delays[1]
		m.run(50, 20*ir.Second)
		if results := m.run(50, ir.Minute); results.refusalCounts[heavyLink] > 0 {
			t.Errorf("commitDelay and syncDuration %d: %+v, expected no refusal", delays, results)
		}
		m.run(200, 10*ir.Second)
		if results := m.run(200, ir.Minute); results.appliedCounts[heavyLink] < 60*int(ir.Minute/applyInterval)/100 {
			t.Errorf("commitDelay and syncDuration %d: %+v in an overload, expected 60%% of the capacity for the heavy link", delays, results)
		}
	}
}

func TestRemovedBatchLeavesTheWindow(t *testing.T) {
	m := newBatchModel(400)
	m.run(200, 5*ir.Second)
	m.queue.AddBatch(lightLink, 0, 1000*modelBatchWork, m.now)
	if m.queue.GetWait(lightLink, m.now) == 0 {
		t.Fatal("a link with more than the window need not wait")
	}
	if m.queue.RemoveBatch(lightLink, 0); m.queue.GetWait(lightLink, m.now) > 0 {
		t.Error("a light link waits for a removed batch")
	}
}
