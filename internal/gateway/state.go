package gateway

import (
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// stateVersion is the format version of state and of every key, value and queue record.
const stateVersion = 2

// state is the part of the replicated state that lives in memory. Its size depends on the number
// of links, streams and clients, not on the backlog. Save stores it as JSON, so the names of the exported
// fields, here and in the types that it holds, are a disk format. Lists are in order of creation.
type state struct {
	Version int
	Network ir.Hash
	Ledger  ir.LedgerID
	// Height, Time and Digest are of the last applied block.
	Height uint64
	Time   ir.Time
	Digest ir.Hash

	ClockSteps protocol.ClockSteps `json:",omitzero"`

	Outbound   []*outboundLink
	Inbound    []*inboundLink
	OutStreams []*outStream
	InStreams  []*inStream
	// Draining lists the keys of the channelV1 records whose waiting messages may be decidable.
	Draining [][]byte
	// EarlyBytes has, per source, the size of the messages that wait for a predecessor.
	EarlyBytes map[ir.LedgerID]*share.Quota
	// OwnedChannels counts the outChannel records.
	OwnedChannels share.Quota
	Applications  map[string]*applicationState

	BacklogBytes, ProducerCount, ChannelCount uint64
	// SendBudget and RetryBudget apply under rules version 1.
	SendBudget, RetryBudget tokenBucket
	Shares                  shares `json:",omitzero"`
	// ArchiveCursor is the index of the first history record that the archive lacks, or 0 without an archive.
	ArchiveCursor uint64
	// ArchiveOwner is the ID of the only archive that may move ArchiveCursor, or empty if any may.
	ArchiveOwner string `json:",omitzero"`
	PrunedAt     ir.Time

	// RequestedBlockAt is the earliest time under prefixBlockRequest, or 0.
	RequestedBlockAt ir.Time `json:",omitzero"`
	// PublishedAt is the time of the last published checkpoint.
	PublishedAt ir.Time
	Witness     witnessState
	Statements  acceptedStatements `json:",omitzero"`
	// Rollbacks is empty unless the ledger is stopped.
	Rollbacks []rollbackEvidence
	Restarts  []restartPoint    `json:",omitzero"`
	Dismissed dismissedEvidence `json:",omitzero"`
	Restore   restoreState
	// FenceTerm is the lowest term of the sequencer whose revisions the ledger takes.
	FenceTerm registry.Term `json:",omitzero"`
	// IsSuperseded stops the ledger: it has a revision that a move of the sequencer has omitted.
	IsSuperseded bool `json:",omitzero"`
	// StreamEnds maps each restored destination to what this ledger certifies for it.
	StreamEnds map[ir.LedgerID]ir.StreamEnds

	Totals   inspect.Totals
	Refusals map[ir.Code]uint64
}

// First bytes of the Store's keys.
const (
	prefixState       = 'S'
	prefixApplication = 'a' // name, the application's key
	prefixLinkState   = 'l' // link, the protocol's key
	prefixProducer    = 'p' // sender, producer
	prefixResponse    = 'q' // sender, producer, sequence
	prefixOutChannel  = 'o' // channel
	prefixSpilled     = 'u' // message: an unsettled message that was moved out of its queue
	prefixLastAttempt = 'm' // message: an attempt that a client asked for
	prefixInChannel   = 'c' // channel
	prefixStalled     = 'g' // channel: it has waiting messages
	prefixEarlyIndex  = 'e' // channel, channel sequence: the waiting message's sequence
	prefixEarly       = 'w' // message: the waiting packet
	prefixDigest      = 'd' // message: a digestRecord that fits in no queue
	prefixResult      = 'r' // message: a result that the source may not have yet

	prefixKeyspace       = 'A' // keyspace, name, the application's key after a migration
	prefixClosedChannel  = 'O' // channel: its outChannel is closed
	prefixWaiting        = 'W' // message: a waitingMessage
	prefixDeferralReason = 'Y' // message: why its application has deferred it
	prefixStall          = 'G' // channel: the number of its early messages, and since when it has had any
	prefixSuccessor      = 'E' // channel, predecessor: the early message's sequence, the awaited channel sequence

	prefixBlockRequest        = 'T' // time: an application has requested a block at or after it
	prefixProducerIncarnation = 'I' // sender, producer: the incarnation in which it started, unless 0
)

// openEntry returns the value under key, and adds a zero one if there is none.
func openEntry[K comparable, V any](entries *map[K]*V, key K) *V {
	entry := (*entries)[key]
	if entry == nil {
		if *entries == nil {
			*entries = map[K]*V{}
		}
		entry = new(V)
		(*entries)[key] = entry
	}
	return entry
}

// appendOrdered appends value so that byte order is numeric order.
func appendOrdered(key []byte, value uint64) []byte { return binary.BigEndian.AppendUint64(key, value) }

func getMessageKey(prefix byte, stream ir.Stream, sequence uint64) []byte {
	return appendOrdered(stream.Append(append(make([]byte, 0, 32), prefix)), sequence)
}

// encodeChannel returns the part of a key that names an ordered channel. It has no prefix.
func encodeChannel(stream ir.Stream, sender, channel string) []byte {
	return wire.AppendBytes(wire.AppendBytes(stream.Append(make([]byte, 0, 48)), sender), channel)
}

func addPrefix(prefix byte, key []byte) []byte {
	return append(append(make([]byte, 0, len(key)+9), prefix), key...)
}

// getPrefixEnd returns the first key after all keys with prefix, whose first byte is not 0xff.
func getPrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// encodeFields returns a value that holds fields.
func encodeFields(fields ...uint64) []byte {
	value := make([]byte, 0, 6*len(fields))
	for _, field := range fields {
		value = wire.AppendUint(value, field)
	}
	return value
}

// decodeFields sets fields from a value of encodeFields. It returns false, and sets none, for nil.
func decodeFields(value []byte, fields ...*uint64) bool {
	if value == nil {
		return false
	}
	reader := wire.NewReader(value)
	for _, field := range fields {
		*field = reader.Uint()
	}
	checkStored(reader.Finish())
	return true
}
