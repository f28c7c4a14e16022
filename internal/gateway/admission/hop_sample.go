package admission

import (
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// meanSampleInterval is the mean number of signatures in a link's upstream hops for each hop that admission verifies.
const meanSampleInterval = 512

// hopSampler estimates the forged signatures of a link's pending batches, which are verified only near finality.
type hopSampler struct {
	// remainingCount is the number of signatures up to and including the next sampled one, or 0 before the first.
	remainingCount int
	// estimates maps the sequence of a pending batch to the number of signatures that its link was charged.
	estimates map[uint64]int
}

func (c *Controller) drawSampleInterval() int {
	if c.drawSample == nil {
		return meanSampleInterval
	}
	return 1 + c.drawSample(2*meanSampleInterval-1)
}

// chargeSampledForgeries charges the link of an admitted delivery for an estimate of its forged signatures, which
// ChargeForgeries corrects. A batch without any is never charged.
func (c *Controller) chargeSampledForgeries(delivery *ir.Delivery, bundle *ir.RawBundle, now ir.Time) {
	link, signatureCount := c.getLinkAdmission(delivery.Link), 0
	sampler := &link.sampler
	if sampler.remainingCount == 0 {
		*sampler = hopSampler{remainingCount: c.drawSampleInterval(), estimates: map[uint64]int{}}
	}
	for index := range bundle.Hops {
		signatureCount += prepare.CountSignatures(bundle.Hops[index].Evidence)
	}
	if signatureCount < sampler.remainingCount {
		sampler.remainingCount -= signatureCount
	} else if estimate := c.estimateForgeries(sampler, delivery, now); estimate > 0 {
		sampler.estimates[delivery.Sequence] += estimate
		link.forgeryBudget.Add(-int64(estimate))
	}
}

// estimateForgeries returns an unbiased estimate of the delivery's prepare.Transaction.ForgedSignatureCount, if no
// invalid hop gets a cover. Whether one does is known only with the log entry, and ChargeForgeries then refunds it.
func (c *Controller) estimateForgeries(sampler *hopSampler, delivery *ir.Delivery, now ir.Time) (estimate int) {
	unverified := c.parts.Decoder.NewBatch(c.parts.Block.Registry, now)
	prepared := prepare.Transaction{Check: &verifier.Result{}}
	c.parts.Decoder.OpenDelivery(unverified, &prepared, delivery, now)
	isNeeded := unverified.FindNeededHops(prepared.ListTerminalPackets())
	isCounted := map[*ir.Hop]bool{prepared.Arrival.Hop: true}
	for _, packet := range prepared.Arrival.Packets {
		for _, hop := range packet.Hops() {
			if isCounted[hop] {
				continue
			}
			isCounted[hop] = true
			sampler.remainingCount -= prepare.CountSignatures(hop.Evidence)
			for ; sampler.remainingCount <= 0; sampler.remainingCount += c.drawSampleInterval() {
				if isNeeded[hop] && c.isHopForged(hop, now) {
					estimate += meanSampleInterval
				}
			}
		}
	}
	return estimate
}

func (c *Controller) isHopForged(hop *ir.Hop, now ir.Time) bool {
	batch := c.parts.Decoder.NewBatch(c.parts.Block.Registry, now)
	result := batch.AddHop(hop)
	batch.Verify()
	return result.Err != nil && result.Err.Code == ir.CodeInvalidSignature
}
