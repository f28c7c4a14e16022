// Package block is what every part of the gateway gets for the current block: its height, time and registry, the
// rules version, the work meter, the events and the refusal log.
package block

import (
	"crypto/sha256"
	"hash"

	"github.com/cespare/xxhash/v2"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// Config is the part of a Context that never changes.
type Config struct {
	LedgerID  ir.LedgerID
	Network   ir.Hash
	Protocols protocol.Set
	Store     statemachine.Store
	Bounds    Bounds
}

// State is the part of a Context that the gateway saves. The names of its fields are a disk format.
type State struct {
	// Version is the format of the whole state.
	Version int
	// Height and Time are of the current block, or between blocks of the last applied one.
	Height     uint64
	Time       ir.Time
	ClockSteps protocol.ClockSteps `json:",omitzero"`

	Totals   inspect.Totals
	Refusals map[ir.Code]uint64
}

// Context is the block that is being applied. The parts of the gateway add to Work, Batch, Effects, Totals, the events
// and the refusals, and only read the rest.
type Context struct {
	Config
	*State
	// Registry is in force for the current block, or between blocks for the next. Ledger and Limits are from it.
	Registry *registry.Registry
	Ledger   *registry.Ledger
	Limits   registry.Limits

	Work WorkMeter
	// Batch has the block's signature checks. It is nil between blocks, like Effects.
	Batch *verifier.Batch
	// Effects hashes the responses and the applications' writes. It only detects replicas that diverge by accident, and
	// those compare 8 bytes. From rules version 4 on it is therefore XXH64, which is several times faster than SHA-256.
	Effects hash.Hash
	// IsIncarnationEnded is set, for the rest of the block, by a revision that restores this ledger.
	IsIncarnationEnded bool
	// Record and Appender are memory that any part reuses for what a queue copies at once.
	Record   []byte
	Appender persist.PayloadAppender

	checksum xxhash.Digest
	// events holds the block's header and eventCount events.
	events     []byte
	eventCount int
	refusals   statemachine.Queue
	// refusalRate divides refusalLogRate.
	refusalRate *quota.SharedRate
}

// NewContext returns a Context that logs refusals to refusals. It needs SetRegistry before any other call.
func NewContext(config Config, state *State, refusalRate *quota.SharedRate, refusals statemachine.Queue) *Context {
	return &Context{Config: config, State: state, refusalRate: refusalRate, refusals: refusals}
}

// SetRegistry puts current in force.
func (c *Context) SetRegistry(current *registry.Registry) {
	c.Registry, c.Ledger = current, current.GetLedger(c.LedgerID)
	c.Limits = c.Ledger.Limits.WithDefaults()
}

// Start begins the block at Height and Time, whose events get eventIndex in the event log.
func (c *Context) Start(batch *verifier.Batch, eventIndex uint64) {
	c.Work = WorkMeter{class: WorkExecution, isUnlimited: c.HasRulesV1()}
	if c.Batch = batch; c.HasRulesV4() {
		c.checksum.Reset()
		c.Effects = &c.checksum
	} else {
		c.Effects = sha256.New()
	}
	c.events, c.eventCount = event.AppendBlockHeader(c.events[:0], eventIndex, c.Height, c.Time), 0
}

// Finish ends the block.
func (c *Context) Finish() { c.Batch, c.Effects, c.IsIncarnationEnded = nil, nil, false }

// AppendFields appends the record persist.EncodeFields(fields) to queue. It overwrites Record.
func (c *Context) AppendFields(queue statemachine.Queue, fields ...uint64) {
	c.Record = persist.AppendFields(c.Record[:0], fields...)
	queue.Append(c.Record)
}

// CheckApplication fails unless the registry has the application with name.
func (c *Context) CheckApplication(name string) *ir.Error {
	if c.Registry.GetApplication(name) == nil {
		return ir.Errorf(ir.CodeUnknownApplication, "application %q is not in the registry; `hopgate policy list` shows the names", name)
	}
	return nil
}

// GetInboundOwner returns who is charged for a verified message at its destination: its sender if that
// is a known client, and otherwise its source. A source thus cannot invent owners to get more shares.
func (c *Context) GetInboundOwner(header *ir.Header) string {
	if c.Registry.GetClient(header.Sender) != nil {
		return header.Sender
	}
	return quota.LedgerOwnerPrefix + c.Registry.GetLedgerName(header.ID.Source)
}

// GetSequenceOffset returns the offset of the newest known incarnation of source that starts at or below sequence.
func (c *Context) GetSequenceOffset(source ir.LedgerID, sequence uint64) uint64 {
	return min(sequence-sequence%ir.IncarnationSpan, c.Registry.GetLedger(source).Incarnation.GetOffset())
}
