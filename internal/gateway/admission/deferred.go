package admission

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// AdmitUnverified implements the method of statemachine.DeferringMachine. It defers only a delivery's signatures.
func (c *Controller) AdmitUnverified(encoded []byte, now ir.Time) statemachine.Admission {
	return c.admitTransaction(encoded, now, true)
}

// deferCheck returns the rest of the admission of a delivery whose evidence is the pending check of batch.
// A witness answers for what is in the log, so it learns the delivery's checkpoint only once that is verified.
func (c *Controller) deferCheck(
	batch *verifier.Batch, prepared prepare.Transaction, delivery *ir.Delivery, now ir.Time,
) *statemachine.DeferredCheck {
	return &statemachine.DeferredCheck{Signatures: batch.ListSignatures(), Finish: func() *ir.Error {
		batch.Verify()
		if err := prepared.Check.Err; err != nil {
			c.withdrawDelivery(delivery)
			c.countRefusal(delivery, err)
			return err
		}
		c.parts.Witness.AdmitStatement(prepared.GetEvidence(), now)
		return nil
	}}
}

// withdrawDelivery undoes admitDelivery. The link's later batches stay pending, and Apply refuses them as gaps.
func (c *Controller) withdrawDelivery(delivery *ir.Delivery) {
	link := c.getLinkAdmission(delivery.Link)
	for index, sequence := range slices.Backward(link.pendingBatches) {
		if sequence == delivery.Sequence {
			link.resetCursor(c.parts.Links.GetCursor(delivery.Link), slices.Delete(link.pendingBatches, index, index+1))
			break
		}
	}
	c.view.batches.RemoveBatch(delivery.Link, delivery.Sequence)
	c.ChargeForgeries(delivery, 0, c.view.now)
	if c.parts.Block.Registry.GetProfile(delivery.Link).Link.RateLimit > 0 {
		bundle, _ := delivery.DecodeRawBody()
		link.packetBudget.Add(countCharged(&bundle))
	}
}
