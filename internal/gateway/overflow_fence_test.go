package gateway_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// fenceModel has the exact fence of each channel, as the specification describes it.
type fenceModel map[string]modelFence

type modelFence struct {
	sequence    uint64
	isPermanent bool
}

// applySend returns the code of send in transaction. refusal is its code without a fence.
func (m fenceModel) applySend(transaction *ir.ClientTransaction, send *ir.Send, refusal ir.Code) ir.Code {
	fence := m[send.Channel]
	if fence.sequence <= transaction.Acknowledged {
		if refusal != "" {
			m[send.Channel] = modelFence{sequence: transaction.Sequence, isPermanent: refusal != ir.CodePaused}
		}
		return refusal
	}
	if fence.isPermanent {
		m[send.Channel] = modelFence{sequence: transaction.Sequence}
	}
	return ir.CodePaused
}

func TestFencesOfManyChannelsAreExactAndReleased(t *testing.T) {
	t.Parallel()
	f, random, model := newBudgetFixture(t, 1), rand.New(rand.NewPCG(1, 2)), fenceModel{}
	transaction := ir.ClientTransaction{Producer: ir.ProducerID([]byte("fenced producer."))}
	for transaction.Sequence = 1; transaction.Sequence <= 40; transaction.Sequence++ {
		if random.IntN(3) == 0 {
			transaction.Acknowledged += random.Uint64N(transaction.Sequence - transaction.Acknowledged)
		}
		isPaused := random.IntN(5) == 0
		f.setAlphaPaused(isPaused)
		var expected []ir.Code
		for transaction.Operations = nil; len(expected) < 200; {
			send, refusal := newSizedOrderedSend(strconv.Itoa(random.IntN(600)), 0), ir.Code("")
			if isPaused {
				refusal = ir.CodePaused
			} else if random.IntN(2) == 0 {
				send.Timeout, refusal = 1, ir.CodeDeadlineTooShort
			}
			transaction.Operations, expected = append(transaction.Operations, send), append(expected, model.applySend(&transaction, send, refusal))
		}
		results := f.submitHeavy(transaction).Results
		for index, code := range expected {
			expectCode(t, results[index].Err, code)
		}
	}
	if keyCount := f.alpha.CountKeys("fenced producer."); keyCount < 100 {
		t.Fatalf("the producer has %d keys, expected those of over 100 overflow fences", keyCount)
	}
	f.Run(ir.ProducerRetention + ir.Hour)
	f.setAlphaPaused(false) // This makes a block.
	expectEqual(t, "the keys of the expired producer", f.alpha.CountKeys("fenced producer."), 0)
	expectEqual(t, "the client's bytes of responses", f.alpha.GetResponseBytes(heavyClient), 0)
}

// Blocks of rules version 4 must replay unchanged.
func TestFenceOverflowCoversItsStreamUnderRulesVersion4(t *testing.T) {
	var operations []ir.Operation
	for index := range 65 {
		refused := newOrderedSend(strconv.Itoa(index))
		refused.Timeout = 1
		operations = append(operations, refused)
	}
	results := newFixtureWithRules(t, 4).alpha.Execute(append(operations, newOrderedSend("other"))...)
	expectCode(t, results[65].Err, ir.CodePaused)
}
