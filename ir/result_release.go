package ir

import (
	"bytes"
	"math"

	"github.com/fallowmere/hopgate/internal/wire"
)

// resultReleasePrefix starts no acknowledgement of any version.
const resultReleasePrefix, sequenceListVersion = "\x00\x00", 1

// IsResultRelease reports whether the payload of a packet of KindAcknowledge is a result release.
func IsResultRelease(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte(resultReleasePrefix))
}

// EncodeResultRelease returns the payload with which a source tells a destination that it has settled
// sequences, which must be increasing.
func EncodeResultRelease(sequences []uint64) []byte {
	return encodeSequenceList(resultReleasePrefix, sequences)
}

func encodeSequenceList(prefix string, sequences []uint64) []byte {
	buffer := wire.AppendUint(append([]byte(prefix), sequenceListVersion), len(sequences))
	previous := uint64(0)
	for _, sequence := range sequences {
		buffer, previous = wire.AppendUint(buffer, sequence-previous), sequence
	}
	return buffer
}

// DecodeResultRelease decodes a payload for which IsResultRelease holds.
func DecodeResultRelease(payload []byte) ([]uint64, error) {
	return decodeSequenceList(resultReleasePrefix, payload)
}

func decodeSequenceList(prefix string, payload []byte) ([]uint64, error) {
	reader := wire.NewReader(payload[len(prefix):])
	reader.Version(sequenceListVersion)
	sequences, previous := make([]uint64, reader.Count(1)), uint64(0)
	if len(sequences) > MaxAcknowledged {
		reader.Fail("%d sequences, expected at most %d", len(sequences), MaxAcknowledged)
		sequences = nil
	}
	for index := range sequences {
		previous += reader.Bounded(math.MaxUint64 - previous)
		sequences[index] = previous
	}
	return sequences, reader.Finish()
}
