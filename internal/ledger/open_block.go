package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// openTransaction is a transaction that a leader has admitted and that has no block yet.
type openTransaction struct {
	data []byte
	work int
	// waiter has no done function unless a client waits.
	waiter waiter
	// isHeld is set if the transaction must wait for a regular block, which is due at regularAt.
	isHeld    bool
	regularAt time.Duration

	// admission is recorded only if hasMessages is set.
	hasMessages bool
	admission   stage.Admission
}

// openBlock is the open transactions, in the order of their admission.
type openBlock struct {
	transactions []openTransaction
	size, work   int
	// hasBarrier is set by a held transaction that none may overtake.
	hasHeld, hasBarrier bool
	// heldKeys has the order keys of the held transactions.
	heldKeys []uint64
	// deadlines is the minimum over the transactions, if there are any.
	deadlines schedule.Deadlines
}

func (b *openBlock) getDeadlines() schedule.Deadlines {
	if len(b.transactions) == 0 {
		return schedule.Deadlines{Regular: eventloop.Never, Interim: eventloop.Never}
	}
	return b.deadlines
}

// mayOvertake reports whether a transaction with orderKey may precede the held ones.
func (b *openBlock) mayOvertake(orderKey uint64) bool {
	return !b.hasBarrier && !slices.Contains(b.heldKeys, orderKey)
}

// hasRoom reports whether the block takes another transaction. An empty one always does.
func (b *openBlock) hasRoom(size, work int) bool {
	return b.size+size <= raftlog.MaxBlockSize && (b.work == 0 || b.work+work <= statemachine.MaxBlockWork)
}

func (b *openBlock) addTransaction(added openTransaction, timing *statemachine.Timing, deadlines schedule.Deadlines) {
	previous := b.getDeadlines()
	b.deadlines.Regular = min(previous.Regular, deadlines.Regular)
	b.deadlines.Interim = min(previous.Interim, deadlines.Interim)
	if added.isHeld = !timing.HasNoOutput; added.isHeld {
		b.hasHeld, b.hasBarrier = true, b.hasBarrier || !timing.MayBeOvertaken
		if timing.OrderKey != 0 && !slices.Contains(b.heldKeys, timing.OrderKey) {
			b.heldKeys = append(b.heldKeys, timing.OrderKey)
		}
	}
	added.regularAt = deadlines.Regular
	b.transactions = append(b.transactions, added)
	b.size += raftlog.GetEncodedSize(added.data)
	b.work += added.work
}

// takeTransactions removes the transactions of the next block, and passes each to visit.
func (b *openBlock) takeTransactions(isInterim bool, visit func(*openTransaction)) {
	b.deadlines = schedule.Deadlines{Regular: eventloop.Never, Interim: eventloop.Never}
	keptCount := 0
	for index := range b.transactions {
		transaction := &b.transactions[index]
		if isInterim && transaction.isHeld {
			b.deadlines.Regular = min(b.deadlines.Regular, transaction.regularAt)
			b.transactions[keptCount] = *transaction
			keptCount++
			continue
		}
		b.size -= raftlog.GetEncodedSize(transaction.data)
		b.work -= transaction.work
		visit(transaction)
	}
	b.transactions = slices.Delete(b.transactions, keptCount, len(b.transactions))
	if !isInterim {
		b.hasHeld, b.hasBarrier, b.heldKeys = false, false, b.heldKeys[:0]
	}
}
