package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// hasValidChecksum reports whether data ends with the checksum of its other bytes.
func hasValidChecksum(data []byte) bool {
	size := len(data) - checksumSize
	return size >= 0 && computeChecksum(data[:size]) == binary.LittleEndian.Uint32(data[size:])
}

// numberedFiles is a directory whose entries are named by a decimal number and a suffix.
type numberedFiles struct {
	fs                vfs.FS
	directory, suffix string
}

func (f numberedFiles) getPath(number uint64) string {
	return filepath.Join(f.directory, fmt.Sprintf("%08d%s", number, f.suffix))
}

// listNumbers returns the numbers of the entries in ascending order.
func (f numberedFiles) listNumbers() ([]uint64, error) {
	names, err := f.fs.List(f.directory)
	var numbers []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, f.suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, classifyReadError(f.directory, err)
}

func (f numberedFiles) openForWrite(number uint64) (vfs.File, error) {
	return f.fs.OpenReadWrite(f.getPath(number), vfs.WriteCategoryUnspecified)
}

// removeObsolete deletes an entry that nothing refers to. It ignores errors, because the next
// Open finds the entry again.
func (f numberedFiles) removeObsolete(number uint64) { _ = f.fs.RemoveAll(f.getPath(number)) }

// classifyReadError reports a missing or truncated file that must exist as corruption.
func classifyReadError(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newCorruptionError("%s is missing or truncated: %v", path, err)
	}
	return err
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// createDirectory durably creates directory and its missing parents.
func createDirectory(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

// syncTree makes path and everything below it durable.
func syncTree(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		file, err := fs.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := fs.List(path)
	for _, name := range names {
		err = errors.Join(err, syncTree(fs, filepath.Join(path, name)))
	}
	return errors.Join(err, syncDirectory(fs, path))
}
