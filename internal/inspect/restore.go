package inspect

import "github.com/fallowmere/hopgate/ir"

// Restore describes the start of a ledger's current incarnation. It is zero in incarnation 0.
type Restore struct {
	Incarnation ir.Incarnation
	// Time bounds the times of the lost blocks. No new producer starts while Overview.Time is before it.
	Time ir.Time
	// PendingSources are the ledgers whose messages are refused until their stream ends arrive.
	PendingSources []ir.LedgerID
	// UnknownRanges are the outbound sequences that lost blocks may have saved, and the inbound ones
	// that they may have executed.
	UnknownRanges []SequenceRange
	// UnreconciledOwners are the sorted owners whose ordered sends are refused.
	UnreconciledOwners []string
	// UnreconciledKeyClients are the sorted clients whose unknown producers are refused unless they sign the incarnation.
	UnreconciledKeyClients []string
}

// SequenceRange is the sequences of a stream from First to Last, inclusive.
type SequenceRange struct {
	Stream      ir.Stream
	First, Last uint64
}
