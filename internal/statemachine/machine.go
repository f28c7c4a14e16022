// Package statemachine is the interface between a ledger and the deterministic machine it runs.
//
// A ledger applies a block only once the block is final, so everything that a machine holds,
// signs or answers is final.
package statemachine

import "github.com/fallowmere/hopgate/ir"

// Block is a committed list of transactions. Heights are dense and start at 1. Times never
// decrease. Transactions are immutable: the machine may keep references into them.
type Block struct {
	Height       uint64
	Time         ir.Time
	Transactions [][]byte
	// ClockStep bounds how much of the time since the previous block has not passed, because block time
	// stepped forward: to its clocks, or after the leader's clock had stopped.
	ClockStep ir.Duration
	// ClockLag is how far Time is behind the median of the wall clocks while the ledger refuses that step, or else 0.
	ClockLag ir.Duration
	// PrecedesService marks a block of a leader that still waits for its witnesses. The state may be
	// rolled back, so the machine applies only the block's transactions.
	PrecedesService bool
	// IsInterim marks a block between two regular ones, with only transactions that are not expected to
	// produce output. The machine leaves its periodic work to the next regular block.
	IsInterim bool
	// HasRulesV1 is set for a block that a release with rules version 1 wrote. Another replica may have
	// applied and signed it under those rules, so it must have exactly that effect. All such blocks
	// precede the others in a log.
	HasRulesV1 bool
}

// Topic names a feed of certified publications.
type Topic uint8

// FirstDeferredTopic and the topics above it are for subscribers that do not wait for a publication.
// They get several at once with the leader's keep-alive, which saves their wake-ups.
const FirstDeferredTopic Topic = 128

// Result is the effect of one block.
type Result struct {
	// Responses has one element per transaction, for the client that submitted it.
	Responses [][]byte
	// Statement is the block's checkpoint if it must be certified and published at once, else nil.
	Statement []byte
	// Publish returns what subscribers of topic receive with the certified Statement, or nil for
	// nothing. It is set with Statement and is valid until the next Apply. Its results stay valid.
	Publish func(topic Topic) []byte
	// HeightOffset is added to the block's height in its publications. It increases when a ledger is
	// restored after a rollback, so that subscribers do not drop them as repeats.
	HeightOffset uint64
	// Digest covers the effects of this and every earlier block. Replicas compare it.
	Digest ir.Hash
	// Work is the deterministic count of what the block did, in bytes plus a constant per item.
	Work int
}

// Admission is the leader's decision about a submitted transaction.
type Admission struct {
	// Include is the transaction for the next block, or nil. With Err set, it is a record of the
	// refusal instead of the submitted transaction.
	Include []byte
	// Err is the refusal for the submitter, or nil.
	Err *ir.Error
	// IsReportPending is set if Machine.FlushReports will return the record of the refusal.
	IsReportPending bool
	// Timing is that of Include.
	Timing Timing
	// EndsBlock is set if later transactions must be subject to Include. The leader closes a regular block with
	// every open transaction at once, so no later one overtakes Include or shares its block.
	EndsBlock bool
	// Incarnation is the one that Include starts by restoring this ledger, or 0.
	Incarnation ir.Incarnation
	// Work estimates what Include adds to Result.Work.
	Work int
	// Deferred is set only by DeferringMachine.AdmitUnverified, and never with Err.
	Deferred *DeferredCheck
}

// MaxBlockWork bounds the sum of Admission.Work in a block of several transactions.
// It is well below the gateway's budget for client transactions, because the estimates can be low.
const MaxBlockWork = 12 << 20

// Validators is the key epoch with which a ledger signs now. Keys[i] belongs to replica i.
type Validators struct {
	Epoch     uint32
	Keys      []ir.PublicKey
	Threshold int
}

// Machine is a deterministic state machine. Only Prepare may run concurrently with other methods.
// A method that meets a storage failure panics with a Fault.
type Machine interface {
	// Admit screens a transaction on the leader, in the order in which it would enter the log, except as its
	// Timing allows. It changes only the leader's local view of the transactions that are not final yet.
	Admit(transaction []byte, now ir.Time) Admission
	// FlushReports returns, as transactions for the next block, the records of refusals that Admit has postponed.
	FlushReports(now ir.Time) (reports [][]byte, hasMore bool)
	// GetSubmitter returns the client that a transaction names, without checking it. Admit accepts
	// the transaction only if that client has signed it.
	GetSubmitter(transaction []byte) string
	// ResetAdmission rebuilds that view on a new leader from the blocks that are in its log but
	// not yet applied, oldest first. The leader calls it before the first Admit of its term.
	ResetAdmission(pending []Block)
	// ExtendAdmission adds the next such blocks to the view. Blocks that the view has may be applied in between.
	ExtendAdmission(pending []Block)
	// Prepare does the stateless work for blocks: decoding, hashing and signature checks. It returns one
	// value per block. blocks are exactly those of one log entry, on every replica and in every replay, so a
	// value may depend on the other blocks. No state is saved or restored between them.
	Prepare(blocks ...Block) []any
	// Apply executes a final block with the value that Prepare returned for it, which no other call may get.
	Apply(block Block, prepared any) Result
	// GetNextWake returns the earliest block time at which an empty regular block has work to do, or
	// ir.Never. The leader proposes a block at that time unless one at or after it is pending. If
	// it is not after the last applied block's time, work is left over, and the leader proposes a
	// block at every subtick.
	GetNextWake() ir.Time
	// Endorse returns the digest to sign for statement if the state proves it. A statement that is
	// endorsed once is true forever.
	Endorse(statement []byte) (digest ir.Hash, ok bool)
	// HasRulesV4 reports whether the state has activated rules version 4. Until then a member may run a release that
	// reads neither interim blocks nor log entries of several blocks, so a leader writes none.
	HasRulesV4() bool
	// HasRulesV5 is HasRulesV4 for rules version 5, and for the frames that release 54749450 lacks.
	HasRulesV5() bool
	// GetValidators returns the current signing keys.
	GetValidators() Validators
	// Query answers an agent's read-only request.
	Query(request []byte) ([]byte, *ir.Error)
	// Save writes the state that the machine keeps in memory to its Store. The ledger calls it
	// before each Store commit; replicas may do so at different heights.
	Save()
}

// LagObserver is a Machine whose admission depends on how late its leader applies blocks.
type LagObserver interface {
	// SetApplyLag precedes a leader's Apply of one of its own blocks, which has been final for lag.
	SetApplyLag(lag ir.Duration)
}

// Open creates a machine from store, which is empty or holds what a machine saved.
type Open func(store Store) (Machine, error)
