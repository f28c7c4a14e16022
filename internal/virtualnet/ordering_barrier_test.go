package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// interceptDelivery saves a message on beta, and returns its delivery, which never reaches alpha.
func (n *pair) interceptDelivery() (intercepted *ir.Delivery) {
	n.World.Filter = func(_, _ string, frame []byte) bool {
		request, _ := clientwire.DecodeRequest(frame)
		if request.Kind != clientwire.KindSubmit || request.Ledger != alpha {
			return true
		}
		transaction, _ := ir.DecodeTransaction(request.Payload)
		delivery, isDelivery := transaction.(*ir.Delivery)
		if isDelivery && intercepted == nil {
			intercepted = delivery
		}
		return !isDelivery
	}
	n.saveMessage(beta, "late")
	n.waitUntil("the relayer submits the batch", func() bool { return intercepted != nil })
	return intercepted
}

// submitBeforeLateDelivery submits sends, rollback evidence if hasEvidence, and a late delivery at one time, which
// depends on offset. It returns the delivery's error, and whether the delivery has overtaken a transaction.
func submitBeforeLateDelivery(t *testing.T, hasEvidence bool, offset time.Duration) (hasOvertaken bool, err *ir.Error) {
	n := startPair(t, "light_client")
	n.waitForLeader(alpha)
	delivery := n.interceptDelivery()
	n.World.RunFor(time.Second + offset)
	// The first sends end the idle period, in which a transaction gets a block at once.
	earlier := []ir.Transaction{n.signSend(alpha, "1"), n.signSend(alpha, "2"), n.signSend(alpha, "3")}
	if hasEvidence {
		future := ir.Checkpoint{Ledger: alpha, Height: 1 << 30, Time: 1}
		earlier = append(earlier, &ir.CheckpointTransaction{Checkpoint: future, Certificate: n.forgeCertificate(alpha, future)})
	}
	finalCount := 0
	for _, transaction := range earlier {
		n.Submit(alpha, transaction, func(ir.Response) { finalCount++ })
	}
	n.World.RunFor(time.Millisecond)
	err = n.submitTransaction(alpha, delivery).Err
	return finalCount < len(earlier), err
}

// A late last hop gets an interim block, which precedes the sends that wait for the next tick.
func TestDeliveryOvertakesSendsButNotRollbackEvidence(t *testing.T) {
	overtakenCount := 0
	for offset := time.Duration(0); offset < 70*time.Millisecond; offset += 14 * time.Millisecond {
		if hasOvertaken, err := submitBeforeLateDelivery(t, false, offset); err != nil {
			t.Errorf("offset %s: the delivery has the error %v", offset, err)
		} else if hasOvertaken {
			overtakenCount++
		}
		if _, err := submitBeforeLateDelivery(t, true, offset); err == nil || err.Code != ir.CodeRolledBack {
			t.Errorf("offset %s: the delivery has the error %v after the evidence, expected rolled_back", offset, err)
		}
	}
	if overtakenCount == 0 {
		t.Error("no delivery has overtaken a send")
	}
}
