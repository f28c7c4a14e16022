// Package persist is the gateway's layout in a statemachine.Store: the prefixes of all keys, the encodings that
// several parts share, and views of stores and queues. It has no state of its own.
package persist

import (
	"bytes"
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// First bytes of the Store's keys.
const (
	PrefixState       = 'S'
	PrefixApplication = 'a' // name, the application's key
	PrefixLinkState   = 'l' // link, the protocol's key
	PrefixProducer    = 'p' // sender, producer
	PrefixResponse    = 'q' // sender, producer, sequence
	PrefixOutChannel  = 'o' // channel
	PrefixSpilled     = 'u' // message: an unsettled message that was moved out of its queue
	PrefixLastAttempt = 'm' // message: an attempt that a client asked for
	PrefixInChannel   = 'c' // channel
	PrefixStalled     = 'g' // channel: it has waiting messages
	PrefixEarlyIndex  = 'e' // channel, channel sequence: the waiting message's sequence
	PrefixEarly       = 'w' // message: the waiting packet
	PrefixDigest      = 'd' // message: a seqset.DigestRecord that fits in no queue
	PrefixResult      = 'r' // message: a result that the source may not have yet

	PrefixKeyspace       = 'A' // keyspace, name, the application's key after a migration
	PrefixClosedChannel  = 'O' // channel: its source has closed it
	PrefixWaiting        = 'W' // message: an attempt that waits at its destination
	PrefixDeferralReason = 'Y' // message: why its application has deferred it
	PrefixStall          = 'G' // channel: the number of its early messages, and since when it has had any
	PrefixSuccessor      = 'E' // channel, predecessor: the early message's sequence, the awaited channel sequence

	PrefixBlockRequest        = 'T' // time: an application has requested a block at or after it
	PrefixProducerIncarnation = 'I' // sender, producer: the incarnation in which it started, unless 0
	PrefixCancellation        = 'C' // message: its stream's LastAttemptNumber when a client cancelled it
	PrefixFence               = 'f' // sender, producer, channel: a fence that does not fit in the producer's record
	PrefixFenceList           = 'F' // sender, producer, sequence: the channels of that transaction's such fences
)

// AppendOrdered appends value so that byte order is numeric order.
func AppendOrdered(key []byte, value uint64) []byte { return binary.BigEndian.AppendUint64(key, value) }

// GetMessageKey returns the key with prefix for the message with sequence in stream.
func GetMessageKey(prefix byte, stream ir.Stream, sequence uint64) []byte {
	return AppendOrdered(stream.Append(append(make([]byte, 0, 32), prefix)), sequence)
}

// EncodeChannel returns the part of a key that names an ordered channel. It has no prefix.
func EncodeChannel(stream ir.Stream, sender, channel string) []byte {
	return wire.AppendBytes(wire.AppendBytes(stream.Append(make([]byte, 0, 48)), sender), channel)
}

// AddPrefix returns a copy of key behind prefix.
func AddPrefix(prefix byte, key []byte) []byte {
	return append(append(make([]byte, 0, len(key)+9), prefix), key...)
}

// GetPrefixEnd returns the first key after all keys with prefix, whose first byte is not 0xff.
func GetPrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// DecodeChannel is the inverse of EncodeChannel.
func DecodeChannel(name []byte) (stream ir.Stream, sender, channel string) {
	reader := wire.NewReader(name)
	stream.Source, stream.Destination = ir.ReadLedgerID(reader), ir.ReadLedgerID(reader)
	stream.Application = ir.ReadName(reader)
	return stream, ir.ReadName(reader), ir.ReadName(reader)
}

// AppendKeys appends the keys from start on that have its first byte, until keys has the length limit.
func AppendKeys(keys [][]byte, store statemachine.Store, start []byte, limit int) [][]byte {
	store.Scan(start, []byte{start[0] + 1}, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < limit
	})
	return keys
}
