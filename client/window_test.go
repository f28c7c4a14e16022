package client

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestAnswerToAnEarlierTransactionKeepsTheTimeToRetry(t *testing.T) {
	var w window
	pending, refused := &transaction{}, &transaction{tag: 2}
	w.push(pending)
	w.push(refused)
	w.next = 2
	w.recordRefusal(refused, 2, &ir.Error{Code: ir.CodeOverloaded, RetryAfter: ir.Hour})
	pending.results = []ir.OperationResult{}
	if answered := w.popAnswered(); len(answered) != 1 || w.getOverload() == nil {
		t.Fatalf("%d transactions are answered and the refusal is %v, expected 1 and overloaded", len(answered),
			w.getOverload())
	}
}

func TestOnlyAnUnsavedTransactionGetsALaterValidity(t *testing.T) {
	for unrefusedCount, expected := range []bool{true, false} {
		held := transaction{unrefusedCount: unrefusedCount}
		held.ValidUntil, held.Signature[0] = 1, 1
		held.renewValidity(time.Now())
		if isRenewed := held.ValidUntil > 1; isRenewed != expected || isRenewed != (held.Signature[0] == 0) {
			t.Errorf("with %d open transmissions the transaction is %+v", unrefusedCount, held.ClientTransaction)
		}
	}
}
