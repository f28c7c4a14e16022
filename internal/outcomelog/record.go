// Package outcomelog is the format of a source's log of settled messages, and of the cursors of its readers.
package outcomelog

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	recordVersion = 1
	// maxRecordEntries ends a record, so a block can have several.
	maxRecordEntries = 1000
	// MaxRecordBytes ends a record too. Its last entry may exceed it.
	MaxRecordBytes = 64 << 10
)

// The flags in an entry's first byte, whose other bits are the verdict.
const (
	// hasOriginFlag is set unless the entry has the Origin of the one before it.
	hasOriginFlag = 0x80
	resolvedFlag  = 0x40
)

// Origin is what consecutive entries mostly share.
type Origin struct {
	ir.Stream
	// Sender is empty for an application's message, and Caller is then the client whose call caused it, if any.
	Sender, Caller, Channel string
}

// Entry is the outcome with which a source settled a message.
type Entry struct {
	Origin
	Sequence uint64
	ir.Outcome
	// IsResolved is set if an administrator chose the outcome.
	IsResolved bool
}

// Encoder builds one record after another. The zero value is empty.
type Encoder struct {
	record     []byte
	entryCount int
	lastOrigin Origin
}

// AddEntry adds entry, of the block at blockTime, and reports whether the record is full.
func (e *Encoder) AddEntry(entry *Entry, blockTime ir.Time) (isFull bool) {
	if e.entryCount == 0 {
		e.record = wire.AppendUint(append(e.record[:0], recordVersion), blockTime)
	}
	flags := byte(entry.Verdict)
	if entry.IsResolved {
		flags |= resolvedFlag
	}
	if e.entryCount > 0 && entry.Origin == e.lastOrigin {
		e.record = append(e.record, flags)
	} else {
		e.record = entry.Stream.Append(append(e.record, flags|hasOriginFlag))
		e.record = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(e.record, entry.Sender), entry.Caller), entry.Channel)
		e.lastOrigin = entry.Origin
	}
	e.record = wire.AppendBytes(wire.AppendUint(e.record, entry.Sequence), entry.Result)
	e.entryCount++
	return e.entryCount >= maxRecordEntries || len(e.record) >= MaxRecordBytes
}

// TakeRecord returns the record, which is valid until the next AddEntry, or nil if it has no entry.
func (e *Encoder) TakeRecord() []byte {
	if e.entryCount == 0 {
		return nil
	}
	e.entryCount = 0
	return e.record
}

// Record is outcomes of one block, in the order of their settlement.
type Record struct {
	Time    ir.Time
	Entries []Entry
}

// Decode replaces the record with encoded, which the results alias. It reuses the memory of Entries.
func (r *Record) Decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	reader.Version(recordVersion)
	r.Time, r.Entries = ir.ReadTime(reader), r.Entries[:0]
	for entry := (Entry{}); reader.Remaining() > 0; r.Entries = append(r.Entries, entry) {
		flags := reader.Byte()
		if flags&hasOriginFlag != 0 {
			entry.Stream = ir.Stream{Source: ir.ReadLedgerID(reader), Destination: ir.ReadLedgerID(reader), Application: ir.ReadName(reader)}
			entry.Sender, entry.Caller, entry.Channel = ir.ReadName(reader), ir.ReadName(reader), ir.ReadName(reader)
		}
		entry.Verdict, entry.IsResolved = ir.Verdict(flags&^(hasOriginFlag|resolvedFlag)), flags&resolvedFlag != 0
		entry.Sequence, entry.Result = reader.Uint(), reader.Blob()
	}
	return reader.Finish()
}
