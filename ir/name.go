package ir

import (
	"sync/atomic"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/wire"
)

// maxInternedSize bounds the names in internedNames. Longer ones tend to be unique.
const maxInternedSize = 24

// internedNames is a direct-mapped cache of valid names, which saves three allocations per decoded header.
var internedNames [1 << 10]atomic.Pointer[string]

// ReadName reads a UTF-8 string of at most MaxNameSize bytes.
func ReadName(reader *wire.Reader) string {
	encoded := reader.Bytes(MaxNameSize)
	var hash uint32
	for _, character := range encoded[:min(len(encoded), maxInternedSize)] {
		hash = 31*hash + uint32(character)
	}
	slot := &internedNames[hash%uint32(len(internedNames))]
	if interned := slot.Load(); interned != nil && *interned == string(encoded) {
		return *interned
	}
	name := string(encoded)
	if !utf8.ValidString(name) {
		reader.Fail("name %q is not UTF-8", name)
	} else if len(name) <= maxInternedSize {
		slot.Store(new(name))
	}
	return name
}
