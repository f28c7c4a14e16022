// Package pacing lets the receiver of links set their pace. A leader's Controller turns its measured load into
// an Allowance for each sublink, and a relayer's Pacer keeps to it. Nothing here is replicated or trusted:
// a wrong value costs only time (journal/sublinks.md).
package pacing

import "github.com/fallowmere/hopgate/internal/wire"

// transactionCost is the cost of a transaction's signatures, as the number of bytes that take as much CPU.
const transactionCost = 8 << 10

// GetCost returns the cost of transactionCount transactions with size bytes in total. Rates are cost per second.
func GetCost(transactionCount, size int) float64 {
	return float64(transactionCount*transactionCost + size)
}

// Allowance is what a receiver takes from one sublink.
type Allowance struct {
	// Rate is for new batches, and BacklogRate for those of a backlog. 0 is no limit.
	Rate, BacklogRate uint64
	// IsLimited is set while the receiver, and not the relayer, is why the sublink advances no faster.
	IsLimited bool
}

// Append appends the encoding.
func (a Allowance) Append(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(buffer, a.Rate), a.BacklogRate), a.IsLimited)
}

// ReadAllowance reads what Append wrote.
func ReadAllowance(reader *wire.Reader) Allowance {
	return Allowance{Rate: reader.Uint(), BacklogRate: reader.Uint(), IsLimited: reader.Bool()}
}
