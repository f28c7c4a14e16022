package ir

import "github.com/fallowmere/hopgate/internal/wire"

// LinkReport tells a source that one direction of a link has stopped, or works again. Only the source's leader puts
// one into a block. It is a hint without a certificate: it affects the paths and the times of attempts, and no outcome.
type LinkReport struct {
	Link LinkID
	// Reporter is the link's sender or its receiver. The link counts as stopped while either says so.
	Reporter LedgerID
	// Time is the reporter's time of the observation. It orders the reports with the same Link and Reporter.
	Time Time
	// IsStopped is set if the link makes no progress, or delays its batches by seconds.
	IsStopped bool
	// HeldSince is a block time of the link's sender. The fault holds none of the batches of earlier blocks.
	// It is 0 unless IsStopped is set.
	HeldSince Time
}

// Encode implements Transaction.
func (r *LinkReport) Encode() []byte {
	encoded := wire.AppendUint(wire.AppendUint(startTransaction(transactionLinkReport, 32), r.Link), r.Reporter)
	return wire.AppendUint(wire.AppendBool(wire.AppendUint(encoded, r.Time), r.IsStopped), r.HeldSince)
}

func readLinkReport(reader *wire.Reader) *LinkReport {
	return &LinkReport{
		Link: ReadLinkID(reader), Reporter: ReadLedgerID(reader), Time: ReadTime(reader),
		IsStopped: reader.Bool(), HeldSince: ReadTime(reader),
	}
}
