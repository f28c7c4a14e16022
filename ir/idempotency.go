package ir

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	generatedKeyPrefix = "hk1."
	// GeneratedKeyLifetime is the time from a key's generation to its expiry.
	GeneratedKeyLifetime = ProducerRetention
)

var generatedKeyPattern = regexp.MustCompile(`^hk1\.([0-9]{1,3})\.([1-9][0-9]{11,14})\.[0-9A-Za-z]{26}$`)

// DeriveProducerID returns the producer whose sequence 1 is the write of sender with the idempotency key.
func DeriveProducerID(sender, key string) ProducerID {
	hash := sha256.Sum256([]byte("hopgate idempotency key\x00" + sender + "\x00" + key))
	return ProducerID(hash[:len(ProducerID{})])
}

// GeneratedKey is what an idempotency key of the form hk1.INCARNATION.EXPIRY.RANDOM states.
type GeneratedKey struct {
	Incarnation Incarnation
	Expiry      Time
}

// Format returns the key with random, which has 26 letters or digits.
func (k GeneratedKey) Format(random string) string {
	return fmt.Sprintf("%s%d.%d.%s", generatedKeyPrefix, k.Incarnation, k.Expiry, random)
}

// ParseGeneratedKey returns nil, nil for a free-text key.
func ParseGeneratedKey(key string) (*GeneratedKey, error) {
	if !strings.HasPrefix(key, generatedKeyPrefix) {
		return nil, nil
	}
	if fields := generatedKeyPattern.FindStringSubmatch(key); fields != nil {
		incarnation, _ := strconv.Atoi(fields[1]) // The pattern bounds both numbers.
		expiry, _ := strconv.ParseUint(fields[2], 10, 64)
		if incarnation <= int(MaxIncarnation) && expiry <= MaxTime {
			return &GeneratedKey{Incarnation: Incarnation(incarnation), Expiry: Time(expiry)}, nil
		}
	}
	return nil, Errorf(CodeInvalidArgument,
		"idempotency key %.80q starts with %q, but is not a complete generated key", key, generatedKeyPrefix)
}

// ClampValidUntil returns the nearest time with which the transaction ends no later than the key, and the ledger's
// record of it ends later. A repeat therefore finds that record or has expired.
func (k GeneratedKey) ClampValidUntil(validUntil Time) Time {
	return min(max(validUntil, k.Expiry.Add(1-ProducerRetention)), k.Expiry)
}

// SendKey is the idempotency key of one send among the operations of a transaction. The send has the effect and the
// result of the transaction that BuildTransaction returns, so either form is a repeat of the other.
type SendKey struct {
	// Producer is a result of DeriveProducerID.
	Producer ProducerID
	// HasIncarnation is set if the key is known to be from Incarnation. Expiry is 0 unless the key is generated.
	HasIncarnation bool
	Incarnation    Incarnation
	Expiry         Time
}

// GetSendKey returns the Key of a send, and nil for any other operation.
func GetSendKey(operation Operation) *SendKey {
	if send, isSend := operation.(*Send); isSend {
		return send.Key
	}
	return nil
}

// BuildTransaction returns the key's own transaction, without operations, for a send of outer.
func (k *SendKey) BuildTransaction(outer *ClientTransaction) ClientTransaction {
	own := ClientTransaction{
		Ledger: outer.Ledger, Sender: outer.Sender, Producer: k.Producer, Sequence: 1, ValidUntil: outer.ValidUntil,
		IsScoped: true, Incarnation: k.Incarnation,
	}
	if k.Expiry > 0 {
		own.ValidUntil = GeneratedKey{Expiry: k.Expiry}.ClampValidUntil(outer.ValidUntil)
	} else if !k.HasIncarnation || k.Incarnation < outer.Incarnation {
		own.Incarnation, own.HasEarlierKey = outer.Incarnation, true
	}
	return own
}

// HashWithoutKey returns the hash of the operations of a transaction that has only s, without its Key.
func (s *Send) HashWithoutKey() Hash {
	var storage [256]byte
	return sha256.Sum256(s.appendWithoutKey(wire.AppendUint(storage[:0], 1)))
}

func (k *SendKey) appendFields(buffer []byte) []byte {
	buffer = wire.AppendBool(append(buffer, k.Producer[:]...), k.HasIncarnation)
	if k.HasIncarnation {
		buffer = wire.AppendUint(wire.AppendUint(buffer, k.Incarnation), k.Expiry)
	}
	return buffer
}

func readSendKey(reader *wire.Reader) *SendKey {
	k := &SendKey{}
	copy(k.Producer[:], reader.Fixed(len(k.Producer)))
	if k.HasIncarnation = reader.Bool(); k.HasIncarnation {
		k.Incarnation, k.Expiry = Incarnation(reader.Bounded(uint64(MaxIncarnation))), ReadTime(reader)
	}
	return k
}
