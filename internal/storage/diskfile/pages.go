package diskfile

import (
	"bytes"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var zeros [PageSize]byte

// RoundUpToPage returns the lowest multiple of PageSize that is at least size.
func RoundUpToPage[T int | int64](size T) T { return (size + PageSize - 1) &^ (PageSize - 1) }

// GetPaddingSize returns the number of bytes from offset to a page boundary: 0, or at least headerSize. A power loss
// may destroy all of a page that is being written, so synced data must not share a page with a later write.
func GetPaddingSize(offset int64, headerSize int) int {
	if offset%PageSize == 0 {
		return 0
	}
	return int(RoundUpToPage(offset+int64(headerSize)) - offset)
}

// GetZeros returns up to PageSize zeros, which the caller must not change.
func GetZeros(size int) []byte { return zeros[:size] }

// allocatePages returns size bytes that start at a page boundary.
func allocatePages(size int) []byte {
	memory := make([]byte, size+PageSize)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % PageSize)
	return memory[start : start+size : start+size]
}

// IsOnDevice reports whether a read that bypasses the page cache finds data at offset in the file at path. It is false
// if the file system has no such reads.
func IsOnDevice(fs vfs.FS, path string, data []byte, offset int64) bool {
	file, err := fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if !setDirectIO(file, true) {
		return false
	}
	start := int(offset % PageSize)
	pages := allocatePages(RoundUpToPage(start + len(data)))
	count, _ := file.ReadAt(pages, offset-int64(start)) // The file may end within the last page.
	return count >= start+len(data) && bytes.Equal(pages[start:start+len(data)], data)
}
