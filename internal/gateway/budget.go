package gateway

// Work is counted in bytes: those that a block reads, writes or puts on a link, plus a constant for
// each item. One unit costs a few nanoseconds and allocates a few bytes, so one count bounds a block's
// time, its memory and its part of a state commit. The count decides what a block does. It must
// therefore depend only on the replicated state, never on a cache, and these constants are part of
// the rules (journal/budgets.md).
const (
	// messageWork is the constant for a message that is loaded, sent or executed.
	messageWork = 1024
	// keyWork is the constant for a key or a queue record.
	keyWork = 256
	// stepWork is the constant for a link or a group that a search examines.
	stepWork = 8
	// maxHandlerWork bounds one call of an application's handler.
	maxHandlerWork = 16 << 20
)

// workClass is a part of a block with a budget of its own, so that no part starves another.
type workClass uint8

const (
	// workClients is client transactions.
	workClients workClass = iota
	// workExecution is the messages that arrive in the block.
	workExecution
	// workWaiting is the messages that arrived earlier and have waited.
	workWaiting
	// workSettlement is outcomes at their source, with their callbacks.
	workSettlement
	// workCallbacks is the outcome callbacks that applications have deferred.
	workCallbacks
	// workTimers is probes, resends, requested attempts, expiry and rerouting.
	workTimers
	// workAcknowledgements is the acknowledgements that the block sends.
	workAcknowledgements
	// workCleanup is the deletion of stored data.
	workCleanup
	// workSpill is the moving of old unsettled messages; see releaseSettled.
	workSpill
	workClassCount
)

// workLimits has each class's budget per block. An item starts while its class has budget left, so
// every class makes progress, and exceeds its limit by at most one item.
// The sum bounds the memory and the written bytes of one block (journal/budgets.md).
var workLimits = [workClassCount]int{
	workClients:          40 << 20,
	workExecution:        24 << 20,
	workWaiting:          8 << 20,
	workSettlement:       16 << 20,
	workCallbacks:        4 << 20,
	workTimers:           8 << 20,
	workAcknowledgements: 4 << 20,
	workCleanup:          4 << 20,
	workSpill:            4 << 20,
}

// workMeter counts the work of the current block by class.
type workMeter struct {
	used  [workClassCount]int
	class workClass
	// transactionLimit is the work of workClients at which the current transaction ends.
	transactionLimit int
	// borrowed is the budget that each class has taken over from one that has ended.
	borrowed [workClassCount]int
	// isUnlimited is set under rules version 1, which has no budgets.
	isUnlimited bool
}

// setClass makes class the current one and returns the previous one. A function with a class of its
// own starts with `defer g.work.setClass(g.work.setClass(class))`.
func (m *workMeter) setClass(class workClass) (previous workClass) {
	previous, m.class = m.class, class
	return previous
}

// addWork charges the current class.
func (m *workMeter) addWork(work int) { m.used[m.class] += work }

// getUsed returns the work of the current class.
func (m *workMeter) getUsed() int { return m.used[m.class] }

// hasReached reports whether the work of the current class has reached limit.
func (m *workMeter) hasReached(limit int) bool { return m.getUsed() >= limit && !m.isUnlimited }

// isSpent reports whether the current class must leave its remaining items to a later block.
func (m *workMeter) isSpent() bool { return m.hasReached(workLimits[m.class] + m.borrowed[m.class]) }

// borrowBudget raises the limit of the current class by up to work, out of what the class lender has left unused.
func (m *workMeter) borrowBudget(lender workClass, work int) {
	m.borrowed[m.class] = min(work, max(workLimits[lender]-m.used[lender], 0))
}

// getHandlerLimit returns the work of the current class at which a handler that starts now fails.
func (m *workMeter) getHandlerLimit() int {
	if m.class == workClients {
		return m.transactionLimit
	}
	return m.getUsed() + maxHandlerWork
}

func (m *workMeter) getTotal() (total int) {
	for _, used := range m.used {
		total += used
	}
	return total
}
