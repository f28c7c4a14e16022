package ir

import (
	"hash/maphash"
	"sync/atomic"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/wire"
)

// recentNames has valid names, each at the index of its hash. Most messages have the same few applications and
// senders. One shared string saves their allocations, and is in the CPU cache when it is hashed or compared.
var (
	recentNames [256]atomic.Pointer[string]
	nameSeed    = maphash.MakeSeed()
)

// ReadName reads a UTF-8 string of at most MaxNameSize bytes.
func ReadName(reader *wire.Reader) string {
	encoded := reader.Bytes(MaxNameSize)
	if len(encoded) == 0 {
		return ""
	}
	slot := &recentNames[maphash.Bytes(nameSeed, encoded)%uint64(len(recentNames))]
	if recent := slot.Load(); recent != nil && *recent == string(encoded) {
		return *recent
	}
	name := string(encoded)
	if utf8.ValidString(name) {
		slot.Store(&name)
	} else {
		reader.Fail("name %q is not UTF-8", name)
	}
	return name
}
