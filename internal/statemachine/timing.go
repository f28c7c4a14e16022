package statemachine

import "github.com/fallowmere/hopgate/ir"

// Timing is what a leader needs to know to choose an admitted transaction's block. It changes no result of
// Apply. With the zero value, the transaction waits for the next regular block, and no later one overtakes it.
type Timing struct {
	// HasNoOutput is set if the transaction is not expected to need a certificate. It may then be in an
	// interim block.
	HasNoOutput bool
	// MayBeOvertaken lets later transactions with HasNoOutput precede this one, unless they have its OrderKey.
	MayBeOvertaken bool
	// StartsMessages is set if its output is new messages.
	StartsMessages bool
	// IsImmediate requires a block with exactly the time that Admit got. It requires HasNoOutput and no OrderKey.
	IsImmediate bool
	// IsDeferrable is set if nobody waits for the transaction.
	IsDeferrable bool
	// MessageCount estimates the messages that wait for the transaction's block.
	MessageCount int
	// OrderKey, unless 0, keeps the transaction behind the earlier ones with the same key.
	OrderKey uint64
	// FloorTimes[n], unless 0, is the earliest block time at which one of the transaction's messages with n
	// hops ahead would have arrived without any overhead since its source's block.
	FloorTimes [ir.MaxHops]ir.Time
}

// Lag is how late a leader is with one stage of its blocks.
type Lag struct {
	Delay ir.Duration
	// Position grows whenever a block finishes the stage.
	Position uint64
}
