package ir

import "bytes"

// storageQueryPrefix starts no acknowledgement of any version, and no result release.
const storageQueryPrefix = "\x00\x01"

// IsStorageQuery reports whether the payload of a packet of KindAcknowledge is a storage query.
func IsStorageQuery(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte(storageQueryPrefix))
}

// EncodeStorageQuery returns the payload with which a source asks a destination which of sequences do not wait there.
// They must be increasing, and at most MaxAcknowledged.
func EncodeStorageQuery(sequences []uint64) []byte {
	return encodeSequenceList(storageQueryPrefix, sequences)
}

// DecodeStorageQuery decodes a payload for which IsStorageQuery holds.
func DecodeStorageQuery(payload []byte) ([]uint64, error) {
	return decodeSequenceList(storageQueryPrefix, payload)
}
