package block

// Work is counted in bytes: those that a block reads, writes or puts on a link, plus a constant for
// each item. One unit costs a few nanoseconds and allocates a few bytes, so one count bounds a block's
// time, its memory and its part of a state commit. The count decides what a block does. It must
// therefore depend only on the replicated state, never on a cache, and these constants are part of
// the rules (journal/decisions/budgets.md).
const (
	// MessageWork is the constant for a message that is loaded, sent or executed.
	MessageWork = 1024
	// KeyWork is the constant for a key or a queue record.
	KeyWork = 256
	// StepWork is the constant for a link or a group that a search examines.
	StepWork = 8
	// HopWork is the work of checking a stored hop again. Packets of one batch share its signature checks.
	HopWork = MessageWork
	// MaxHandlerWork bounds one call of an application's handler.
	MaxHandlerWork = 16 << 20
)

// MaxDrainedPerBlock bounds the waiting messages or callbacks that one loop of a block finishes.
const MaxDrainedPerBlock = 1024

// WorkClass is a part of a block with a budget of its own, so that no part starves another.
type WorkClass uint8

const (
	// WorkClients is client transactions.
	WorkClients WorkClass = iota
	// WorkExecution is the messages that arrive in the block.
	WorkExecution
	// WorkWaiting is the messages that arrived earlier and have waited.
	WorkWaiting
	// WorkSettlement is outcomes at their source, with their callbacks.
	WorkSettlement
	// WorkCallbacks is the outcome callbacks that applications have deferred.
	WorkCallbacks
	// WorkTimers is probes, resends, requested attempts, expiry and rerouting.
	WorkTimers
	// WorkAcknowledgements is the acknowledgements that the block sends.
	WorkAcknowledgements
	// WorkCleanup is the deletion of stored data.
	WorkCleanup
	// WorkSpill is the moving of old unsettled messages; see package backlog.
	WorkSpill
	workClassCount
)

// WorkLimits has each class's budget per block. An item starts while its class has budget left, so
// every class makes progress, and exceeds its limit by at most one item.
// The sum bounds the memory and the written bytes of one block (journal/decisions/budgets.md).
var WorkLimits = [workClassCount]int{
	WorkClients:          40 << 20,
	WorkExecution:        24 << 20,
	WorkWaiting:          8 << 20,
	WorkSettlement:       16 << 20,
	WorkCallbacks:        4 << 20,
	WorkTimers:           8 << 20,
	WorkAcknowledgements: 4 << 20,
	WorkCleanup:          4 << 20,
	WorkSpill:            4 << 20,
}

// WorkMeter counts the work of the current block by class.
type WorkMeter struct {
	used  [workClassCount]int
	class WorkClass
	// TransactionLimit is the work of WorkClients at which the current transaction ends.
	TransactionLimit int
	// borrowed is the budget that each class has taken over from one that has ended.
	borrowed [workClassCount]int
	// isUnlimited is set under rules version 1, which has no budgets.
	isUnlimited bool
}

// SetClass makes class the current one and returns the previous one. A function with a class of its
// own starts with `defer work.SetClass(work.SetClass(class))`.
func (m *WorkMeter) SetClass(class WorkClass) (previous WorkClass) {
	previous, m.class = m.class, class
	return previous
}

// AddWork charges the current class.
func (m *WorkMeter) AddWork(work int) { m.used[m.class] += work }

// GetUsed returns the work of the current class.
func (m *WorkMeter) GetUsed() int { return m.used[m.class] }

// HasReached reports whether the work of the current class has reached limit.
func (m *WorkMeter) HasReached(limit int) bool { return m.GetUsed() >= limit && !m.isUnlimited }

// IsSpent reports whether the current class must leave its remaining items to a later block.
func (m *WorkMeter) IsSpent() bool { return m.HasReached(WorkLimits[m.class] + m.borrowed[m.class]) }

// BorrowBudget raises the limit of the current class by up to work, out of what the class lender has left unused.
func (m *WorkMeter) BorrowBudget(lender WorkClass, work int) {
	m.borrowed[m.class] = min(work, m.GetUnused(lender))
}

// GetHandlerLimit returns the work of the current class at which a handler that starts now fails.
func (m *WorkMeter) GetHandlerLimit() int {
	if m.class == WorkClients {
		return m.TransactionLimit
	}
	return m.GetUsed() + MaxHandlerWork
}

// GetTotal returns the work of all classes.
func (m *WorkMeter) GetTotal() (total int) {
	for _, used := range m.used {
		total += used
	}
	return total
}

// SuspendWorkMeter discards the work that is counted until restore is called, because a query is no part of a block.
func (c *Context) SuspendWorkMeter() (restore func()) {
	blockWork := c.Work
	return func() { c.Work = blockWork }
}

// GetClass returns the current class.
func (m *WorkMeter) GetClass() WorkClass { return m.class }

// GetUnused returns the budget that class has left.
func (m *WorkMeter) GetUnused(class WorkClass) int { return max(WorkLimits[class]-m.used[class], 0) }
