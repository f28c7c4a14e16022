package ir

import "github.com/fallowmere/hopgate/internal/wire"

// LinkFault says why one direction of a link should be avoided. The zero value means that the link works.
type LinkFault uint8

// Values of LinkFault.
const (
	// LinkUnreachable means that the ledger at the other end has no leader that serves and answers the reporter.
	LinkUnreachable LinkFault = 1 + iota
	// LinkStalled means that the receiver answers, and admits none of the batches or claims that wait for it.
	LinkStalled
	// LinkSlow means that the link makes progress, and is late or was so a short time ago.
	LinkSlow
	// LinkLimited means that the source refuses sends for the link or for its sender. The source's leader states that itself,
	// with the receiver as the Reporter.
	LinkLimited
)

// IsStopped reports whether the link carries nothing.
func (f LinkFault) IsStopped() bool { return f == LinkUnreachable || f == LinkStalled }

// String returns the fault's name in the API and in metrics.
func (f LinkFault) String() string {
	return [...]string{"none", "unreachable", "stalled", "slow", "limited"}[f]
}

// LinkReport tells a source that one direction of a link has a fault, or works again. Only the source's leader puts
// one into a block. It is a hint without a certificate: it affects the paths and the times of attempts, and no outcome.
// It replaces the log's earlier report with the same Link and Reporter.
type LinkReport struct {
	Link LinkID
	// Reporter is the link's sender or its receiver. The link has a fault while either says so.
	Reporter LedgerID
	// Time is the reporter's time of the observation.
	Time  Time
	Fault LinkFault
	// HeldSince is a block time of the link's sender. The fault holds none of the batches of earlier blocks.
	// It is 0 unless the link is stopped.
	HeldSince Time
	// Delay is what a slow link adds to its floor, within a factor of two. It is 0 below one second.
	Delay Duration
}

// Encode implements Transaction.
func (r *LinkReport) Encode() []byte { return r.Append(startTransaction(transactionLinkReport, 32)) }

// Append appends the fields' canonical encoding.
func (r *LinkReport) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, r.Link), r.Reporter), r.Time)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, r.Fault), r.HeldSince), r.Delay)
}

// ReadLinkReport reads what Append wrote.
func ReadLinkReport(reader *wire.Reader) *LinkReport {
	return &LinkReport{
		Link: ReadLinkID(reader), Reporter: ReadLedgerID(reader), Time: ReadTime(reader),
		Fault: LinkFault(reader.Bounded(uint64(LinkLimited))), HeldSince: ReadTime(reader), Delay: Duration(ReadTime(reader)),
	}
}
