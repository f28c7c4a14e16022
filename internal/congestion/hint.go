// Package congestion limits what a source admits towards a queue that grows.
//
// A leader measures the queues of its ledger and of its outbound links, and package linkstate floods them as hints. A
// hint states facts and no limit: each source compares the delay with what it has admitted itself. Many queues with one
// hidden cause, such as a shared disk, therefore cut a source once, and not once each.
//
// Nothing here is replicated or stored. journal/decisions/one-limit-rule.md has the measurements behind the constants.
package congestion

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// MinDelay is the least delay that a hint reports. Less is the normal time to sign and relay.
const MinDelay ir.Duration = 200

// maxDelay and maxRate bound the values of an encoded hint.
const maxDelay, maxRate = ir.Hour, 1 << 32

// Kind is what the entries of a queue wait for.
type Kind uint8

// The kinds of queues. No hint has KindRateLimit, which every source reads in the registry.
const (
	KindCommit Kind = iota + 1
	KindApply
	// KindClaim is the batches of a link with a challenge window that lack a claim. KindLink is those that can be delivered.
	KindClaim
	KindLink
	KindRateLimit
	// KindCPU is the work that waits for the saturated machines of a source. Only that source has its hints.
	KindCPU
)

// String returns the name that the API and the metrics use.
func (k Kind) String() string {
	return [...]string{
		KindCommit: "commit", KindApply: "apply", KindClaim: "claim", KindLink: "relay", KindRateLimit: "rate_limit",
		KindCPU: "cpu",
	}[k]
}

// Queue identifies a queue of Ledger. Link starts at Ledger, and is 0 with KindCommit and KindApply.
type Queue struct {
	Kind   Kind
	Ledger ir.LedgerID
	Link   ir.LinkID
}

// Format describes q with the names in current.
func (q Queue) Format(current *registry.Registry) string {
	subject := current.GetLedgerName(q.Ledger)
	if q.Link != 0 {
		subject = current.FormatLink(q.Link)
	}
	return "the " + q.Kind.String() + " stage of " + subject
}

// Hint is one measurement of a queue.
type Hint struct {
	Queue
	// Time is that of the measurement, by the clock of Ledger.
	Time ir.Time
	// Delay is how late the queue's oldest entry is.
	Delay ir.Duration
	// IsBlocked is set if no entry has left since the previous measurement, or if the entries are an outage's backlog.
	IsBlocked bool
	Arrivals
}

// Append appends the encoding of h, which omits Ledger.
func (h *Hint) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(append(buffer, byte(h.Kind)), h.Link), h.Time)
	buffer = wire.AppendBool(wire.AppendUint(buffer, min(h.Delay, maxDelay)), h.IsBlocked)
	return wire.AppendUint(wire.AppendUint(buffer, min(h.Rate, maxRate)), min(h.Share, maxRate))
}

// ReadHint decodes a hint of ledger.
func ReadHint(reader *wire.Reader, ledger ir.LedgerID) Hint {
	hint := Hint{
		Queue: Queue{Kind: Kind(reader.Byte()), Ledger: ledger, Link: ir.LinkID(reader.Uint32())}, Time: ir.ReadTime(reader),
		Delay: ir.Duration(reader.Bounded(uint64(maxDelay))), IsBlocked: reader.Bool(),
		Arrivals: Arrivals{Rate: reader.Bounded(maxRate), Share: reader.Bounded(maxRate)},
	}
	if hint.Kind < KindCommit || hint.Kind > KindLink || (hint.Kind >= KindClaim) != (hint.Link != 0) {
		reader.Fail("a hint has kind %d and link %d", hint.Kind, hint.Link)
	}
	return hint
}

// GetCost returns the load of a message with payloadSize bytes, in messages without a payload.
func GetCost(payloadSize int) float64 { return 1 + float64(payloadSize)/1024 }

func toSeconds(duration ir.Duration) float64 { return float64(duration) / float64(ir.Second) }

func toDuration(seconds float64) ir.Duration { return ir.Duration(seconds * float64(ir.Second)) }
