// Package ir is Hopgate's intermediate representation: messages, attempts, checkpoints, receipts,
// outcomes and transactions, with their canonical encodings and hashes.
//
// It does no I/O, reads no clock and needs no registry. docs/reference/specification.md is its reference.
package ir

import (
	"time"

	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// Version is the first byte of every transaction, and of proofs and histories in their first format.
const Version = 1

// Limits of the encoding. A ledger's configured limits may be lower.
const (
	MaxHops             = 4
	MaxLedgerID         = 1<<15 - 1
	MaxNameSize         = 64
	MaxPayloadSize      = 1 << 20
	MaxResultSize       = 1024
	MaxEvidenceSize     = 4096
	MaxBatchSize        = 2 << 20
	MaxBatchPackets     = 4096
	MaxTransactionSize  = MaxBatchSize + 16<<10
	MaxOperations       = 4096
	MaxPolicyListLength = 64
	MaxSigners          = 31
	MaxTime             = 1<<53 - 1
	// MaxCheckpointDepth bounds the proof of a batch. With the depth of the batch's own tree it
	// stays within MaxProofDepth, so an accepted batch can always be forwarded.
	MaxCheckpointDepth = 24
	MaxProofDepth      = 40
)

// Hash is a SHA-256 digest.
type Hash = merkle.Hash

// readDigest reads a hash that must not be zero, because zero stands for no digest.
func readDigest(reader *wire.Reader) Hash {
	digest := Hash(reader.Hash())
	if digest == (Hash{}) {
		reader.Fail("zero digest")
	}
	return digest
}

// Time is a block time in milliseconds since the Unix epoch.
type Time int64

// Duration is a number of milliseconds.
type Duration int64

// Units of Duration.
const (
	Second Duration = 1000
	Minute          = 60 * Second
	Hour            = 60 * Minute
)

// Never is later than every block time.
const Never Time = MaxTime

// Add returns t plus duration.
func (t Time) Add(duration Duration) Time { return t + Time(duration) }

// Sub returns t minus earlier.
func (t Time) Sub(earlier Time) Duration { return Duration(t - earlier) }

// Std converts t to a time.Time.
func (t Time) Std() time.Time { return time.UnixMilli(int64(t)) }

// Std converts d to a time.Duration.
func (d Duration) Std() time.Duration { return time.Duration(d) * time.Millisecond }

// ReadTime reads a time.
func ReadTime(reader *wire.Reader) Time { return Time(reader.Bounded(MaxTime)) }

// LedgerID identifies a ledger. IDs start at 1.
type LedgerID uint16

// ReadLedgerID reads a ledger ID.
func ReadLedgerID(reader *wire.Reader) LedgerID { return LedgerID(reader.Bounded(MaxLedgerID)) }

// LinkID identifies one direction of a link. Registered IDs start at 2, and the two directions
// differ in the lowest bit. IDs with the highest bit set are settlement links.
type LinkID uint32

const settlementBit LinkID = 1 << 31

// GetSettlementLink returns the implicit link between two ledgers that is authenticated by the
// sender's validators. It carries only expire attempts and their acknowledgements.
func GetSettlementLink(from, to LedgerID) LinkID {
	link := settlementBit | LinkID(min(from, to))<<16 | LinkID(max(from, to))<<1
	if from > to {
		link |= 1
	}
	return link
}

// Reverse returns the opposite direction of the link.
func (l LinkID) Reverse() LinkID { return l ^ 1 }

// IsSettlement reports whether l is a settlement link.
func (l LinkID) IsSettlement() bool { return l&settlementBit != 0 }

// SettlementEnds returns the sender and the receiver of a settlement link.
func (l LinkID) SettlementEnds() (from, to LedgerID) {
	from = LedgerID(l >> 16 & MaxLedgerID)
	to = LedgerID(l >> 1 & MaxLedgerID)
	if l&1 == 1 {
		return to, from
	}
	return from, to
}

// Domain tags: the first byte of every hashed value. merkle.InnerTag is 0x01.
const (
	tagMessage      = 0x02
	tagAttempt      = 0x03
	tagPacket       = 0x04
	tagEvidence     = 0x05
	tagReceipt      = 0x06
	tagBatch        = 0x07
	tagOutcome      = 0x08
	tagStatement    = 0x09
	tagTransaction  = 0x0a
	tagRole         = 0x0b
	tagCommitment   = 0x0c
	tagBody         = 0x0d
	tagLink         = 0x0e
	tagEpochReceipt = 0x0f
)

// hashInput is stack memory for the input of a short hash. The hashes per packet and hop use it in place of hashTagged.
type hashInput [shorthash.Capacity]byte

// start returns the input with tag and prefix.
func (i *hashInput) start(tag byte, prefix *Hash) []byte {
	i[0] = tag
	*(*Hash)(i[1:]) = *prefix
	return i[:1+len(prefix)]
}

// hashTagged returns SHA-256 of tag, prefix and the concatenated parts.
func hashTagged(tag byte, prefix Hash, parts ...[]byte) Hash {
	var storage [384]byte
	input := append(append(storage[:0], tag), prefix[:]...)
	for _, part := range parts {
		input = append(input, part...)
	}
	return shorthash.Sum(input)
}

// HashForRole returns the digest that a signer in role signs for subject, so that a signature
// made in one role never counts in another.
func HashForRole(role string, subject Hash) Hash { return hashTagged(tagRole, subject, []byte(role)) }
