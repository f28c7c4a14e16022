package ir

import "github.com/fallowmere/hopgate/internal/wire"

// Limits of a CongestionNotice.
const (
	MaxCongestionHints = 4096
	MaxHintDelay       = MaxTimeout
	MaxHintRate        = 1 << 24
)

// QueuedRetryAfter is the longest time to retry. A leader gives it only to a client whose saved messages are
// queued for longer than that, since the limit or the path may change meanwhile.
const QueuedRetryAfter = 3 * Second

// CongestionHint is a ledger's unverified statement about its own load. It changes when and over which
// path a source makes attempts, and never an outcome.
type CongestionHint struct {
	// Ledger made the statement. Link is a link into it, or 0 for the ledger as a whole.
	Ledger LedgerID
	Link   LinkID
	// Delay is the longest recent wait of a batch on Link, or of a block on Ledger.
	Delay Duration
	// Rate is the messages per second that each source may send through it, or 0 for no limit.
	Rate uint64
	// ExtraFloor, unless 0, makes a source move to paths without a limit whose floor is at most this much
	// above the preferred one. The source's own leader sets it.
	ExtraFloor Duration
}

// CongestionNotice replaces the hints by which a source sends and retries. Only the source's leader makes
// one: a submitted notice is refused. Leaders exchange their own hints in the same encoding.
type CongestionNotice struct{ Hints []CongestionHint }

// Encode implements Transaction.
func (t *CongestionNotice) Encode() []byte {
	buffer := wire.AppendUint(startTransaction(transactionCongestion, 4+10*len(t.Hints)), len(t.Hints))
	for _, hint := range t.Hints {
		buffer = wire.AppendUint(wire.AppendUint(buffer, hint.Ledger), hint.Link)
		buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, hint.Delay), hint.Rate), hint.ExtraFloor)
	}
	return buffer
}

func readCongestionNotice(reader *wire.Reader) *CongestionNotice {
	hints := make([]CongestionHint, reader.Bounded(uint64(min(MaxCongestionHints, reader.Remaining()))))
	for index := range hints {
		hints[index] = CongestionHint{
			Ledger: ReadLedgerID(reader), Link: LinkID(reader.Uint32()),
			Delay: Duration(reader.Bounded(uint64(MaxHintDelay))), Rate: reader.Bounded(MaxHintRate),
			ExtraFloor: Duration(reader.Bounded(uint64(MaxHintDelay))),
		}
	}
	return &CongestionNotice{Hints: hints}
}
