package ir

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Load says how much more traffic a link or a path can take. A higher value means less.
type Load uint8

// Values of Load.
const (
	// LoadLow means that nothing is known to be near its capacity.
	LoadLow Load = iota
	// LoadBusy means that a ledger uses most of its CPU, and has no queue.
	LoadBusy
	// LoadQueued means that batches wait for a link or for a ledger.
	LoadQueued
)

// LoadReport is what a leader knows of the load of the whole network. Only that leader puts one into a block, where it
// replaces the previous one. It is a hint without a certificate: it affects the pace of backlogs, and no outcome.
// Its lists are in ascending order.
type LoadReport struct {
	// QueuedLinks has the links whose batches are late.
	QueuedLinks []LinkID `json:",omitempty"`
	// LateLedgers has the ledgers that commit or apply their blocks late, and BusyLedgers those that use most of their CPU.
	LateLedgers, BusyLedgers []LedgerID `json:",omitempty"`
}

// GetLedgerLoad returns the load of the ledger with id.
func (r *LoadReport) GetLedgerLoad(id LedgerID) Load {
	if _, isLate := slices.BinarySearch(r.LateLedgers, id); isLate {
		return LoadQueued
	}
	if _, isBusy := slices.BinarySearch(r.BusyLedgers, id); isBusy {
		return LoadBusy
	}
	return LoadLow
}

// GetLinkLoad returns the highest load of link and of its two ends.
func (r *LoadReport) GetLinkLoad(link LinkID, sender, receiver LedgerID) Load {
	if _, isQueued := slices.BinarySearch(r.QueuedLinks, link); isQueued {
		return LoadQueued
	}
	return max(r.GetLedgerLoad(sender), r.GetLedgerLoad(receiver))
}

// HasCommonDelay reports whether so many of ledgerCount ledgers are late that they share the cause, such as a disk. Every
// ledger then adds to it, including those that are not late at the moment.
func (r *LoadReport) HasCommonDelay(ledgerCount int) bool {
	return len(r.LateLedgers) >= GetCommonLateCount(ledgerCount)
}

// GetCommonLateCount returns how many of ledgerCount ledgers must be late for a common delay.
func GetCommonLateCount(ledgerCount int) int {
	const minLateCount, ledgersPerLateLedger = 4, 8
	return max(minLateCount, ledgerCount/ledgersPerLateLedger)
}

// IsEqual reports whether r and other have the same lists.
func (r *LoadReport) IsEqual(other *LoadReport) bool {
	return slices.Equal(r.QueuedLinks, other.QueuedLinks) && slices.Equal(r.LateLedgers, other.LateLedgers) &&
		slices.Equal(r.BusyLedgers, other.BusyLedgers)
}

// Encode implements Transaction.
func (r *LoadReport) Encode() []byte { return r.Append(startTransaction(transactionLoadReport, 32)) }

// Append appends the fields' canonical encoding.
func (r *LoadReport) Append(buffer []byte) []byte {
	return appendAscending(appendAscending(appendAscending(buffer, r.QueuedLinks), r.LateLedgers), r.BusyLedgers)
}

// ReadLoadReport reads what Append wrote.
func ReadLoadReport(reader *wire.Reader) *LoadReport {
	return &LoadReport{
		QueuedLinks: readAscending(reader, ReadLinkID),
		LateLedgers: readAscending(reader, ReadLedgerID), BusyLedgers: readAscending(reader, ReadLedgerID),
	}
}

func appendAscending[ID LinkID | LedgerID](buffer []byte, ids []ID) []byte {
	buffer = wire.AppendUint(buffer, len(ids))
	for _, id := range ids {
		buffer = wire.AppendUint(buffer, id)
	}
	return buffer
}

func readAscending[ID LinkID | LedgerID](reader *wire.Reader, readID func(*wire.Reader) ID) (ids []ID) {
	for index := range reader.Count(1) {
		if ids = append(ids, readID(reader)); index > 0 && ids[index] <= ids[index-1] {
			reader.Fail("ID %d follows ID %d, expected ascending order", ids[index], ids[index-1])
		}
	}
	return ids
}
