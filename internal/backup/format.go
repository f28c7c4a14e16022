// Package backup saves the state of a serving ledger in a file, verifies such a file, and makes disks from it.
// docs/internals/storage.md has the format, and journal/decisions/online-backup.md the design.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/snapshot"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	magic = "hopgate backup\n\x00"
	// formatVersion covers the header and the checksum. Every later release must read every version.
	formatVersion  = 1
	prefixSize     = len(magic) + 8
	maxHeaderSize  = 64 << 10
	copyBufferSize = 1 << 20
)

// Header describes a backup.
type Header struct {
	Network  ir.Hash     `json:"network"`
	LedgerID ir.LedgerID `json:"ledger_id"`
	Ledger   string      `json:"ledger"`
	// Replica is the source. The backup fits every replica of the ledger.
	Replica string `json:"replica"`
	// TakenAt is a time by the clock of Replica. The backup has every block that any replica had applied by then.
	TakenAt time.Time `json:"taken_at"`
	// Revision is the number of the ledger's last revision when the stream was opened, and RevisionHash its SHA-256.
	// Incarnation and RulesVersion are of that revision too. The state has no later one.
	Revision     uint64         `json:"revision"`
	RevisionHash ir.Hash        `json:"revision_hash"`
	Incarnation  ir.Incarnation `json:"incarnation"`
	RulesVersion uint32         `json:"rules_version"`
}

func hashRevision(current *registry.Registry, number uint64) ir.Hash {
	if number == 0 {
		return ir.Hash{}
	}
	return sha256.Sum256(current.Revisions()[number-1])
}

func (h *Header) getIdentity(replica string) storage.Identity {
	return storage.Identity{Network: h.Network, Ledger: h.LedgerID, Replica: replica}
}

func (h *Header) encode() ([]byte, error) {
	fields, err := json.Marshal(h)
	prefix := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	return append(binary.LittleEndian.AppendUint32(prefix, uint32(len(fields))), fields...), err
}

func readHeader(input io.Reader) (header Header, err error) {
	prefix := make([]byte, prefixSize)
	count, err := io.ReadFull(input, prefix)
	if !bytes.HasPrefix([]byte(magic), prefix[:min(count, len(magic))]) {
		return header, errors.New("it is not the output of `hopgate backup`")
	}
	if err != nil {
		return header, classifyReadError(err)
	}
	version, size := binary.LittleEndian.Uint32(prefix[len(magic):]), binary.LittleEndian.Uint32(prefix[len(magic)+4:])
	if version != formatVersion {
		return header, fmt.Errorf("it has format version %d, but this program reads version %d; use the release that wrote it",
			version, formatVersion)
	}
	if size > maxHeaderSize {
		return header, storage.NewCorruptionError("its header has %d bytes, expected at most %d", size, maxHeaderSize)
	}
	fields := make([]byte, size)
	if _, err := io.ReadFull(input, fields); err != nil {
		return header, classifyReadError(err)
	}
	if err = json.Unmarshal(fields, &header); err == nil {
		err = errors.Join(registry.CheckName(header.Ledger), registry.CheckName(header.Replica))
	}
	if err != nil {
		return header, storage.NewCorruptionError("its header: %v", err)
	}
	return header, nil
}

func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return storage.NewCorruptionError("it is truncated")
	}
	return err
}

// File is a verified backup.
type File struct {
	Header
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Height and BlockTime are those of the last block.
	Height    uint64    `json:"height"`
	BlockTime time.Time `json:"block_time"`
	// Checksum is the SHA-256 at the file's end.
	Checksum ir.Hash `json:"checksum"`

	state raftlog.StoredState
}

// ProgressFunc receives the number of bytes that are processed.
type ProgressFunc func(byteCount int64)

// countingWriter counts the bytes that it discards, and fails once getError does.
type countingWriter struct {
	getError   func() error
	byteCount  int64
	onProgress ProgressFunc
}

func (w *countingWriter) Write(data []byte) (int, error) {
	if w.byteCount += int64(len(data)); w.byteCount%copyBufferSize < int64(len(data)) {
		w.onProgress(w.byteCount)
	}
	return len(data), w.getError()
}

// streamSink consumes and verifies a snapshot stream.
type streamSink interface {
	io.Writer
	Seal() (storage.Position, error)
	GetValue(key []byte) ([]byte, error)
}

// streamChecker is a streamSink that stores only the value of raftlog.TermSpansKey.
type streamChecker struct {
	*snapshot.Decoder
	*discardingTarget
}

func newStreamChecker(header *Header) streamSink {
	target := &discardingTarget{values: map[string][]byte{}}
	return streamChecker{snapshot.NewDecoder(target, header.getIdentity("")), target}
}

func (c streamChecker) GetValue(key []byte) ([]byte, error) { return c.values[string(key)], nil }

func (c streamChecker) Seal() (storage.Position, error) { return c.Finish() }

// discardingTarget is a snapshot.Target and its queues, of which a Decoder calls only Append.
type discardingTarget struct {
	statemachine.Queue
	values map[string][]byte
}

func (t *discardingTarget) Set(key, value []byte) {
	if string(key) == raftlog.TermSpansKey {
		t.values[string(key)] = bytes.Clone(value)
	}
}

func (t *discardingTarget) RestoreQueue(string, uint64) statemachine.Queue { return t }
func (*discardingTarget) Append([]byte) uint64                             { return 0 }

// readContents reads a backup without its checksum, and passes the stream to the result of newSink.
func readContents(ctx context.Context, input io.Reader, newSink func(*Header) streamSink, onProgress ProgressFunc) (*File, error) {
	hash, counter := sha256.New(), &countingWriter{getError: ctx.Err, onProgress: onProgress}
	input = io.TeeReader(input, io.MultiWriter(hash, counter))
	header, err := readHeader(input)
	if err != nil {
		return nil, err
	}
	sink := newSink(&header)
	if _, err := io.CopyBuffer(sink, input, make([]byte, copyBufferSize)); err != nil {
		return nil, err
	}
	file := &File{Header: header, Size: counter.byteCount + sha256.Size, Checksum: ir.Hash(hash.Sum(nil))}
	position, err := sink.Seal()
	if err != nil {
		return nil, err
	}
	encodedSpans, err := sink.GetValue([]byte(raftlog.TermSpansKey))
	if err != nil {
		return nil, err
	}
	file.state, err = raftlog.DecodeStoredState(position, encodedSpans)
	file.Height, file.BlockTime = file.state.Height, file.state.Time.Std().UTC()
	return file, err
}

// readFile is readContents for the file at path, and also compares its checksum.
func readFile(ctx context.Context, path string, newSink func(*Header) streamSink, onProgress ProgressFunc) (*File, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, errors.New("it is not a regular file")
	}
	// Without the subtraction for a short file, its first bytes tell another kind of file from a truncated backup.
	contents := io.LimitReader(input, max(info.Size()-sha256.Size, int64(prefixSize)))
	file, err := readContents(ctx, contents, newSink, onProgress)
	if err != nil {
		return nil, err
	}
	var stored ir.Hash
	if _, err := io.ReadFull(input, stored[:]); err != nil {
		return nil, classifyReadError(err)
	}
	if stored != file.Checksum {
		return nil, storage.NewCorruptionError("its SHA-256 is %s, expected %s", file.Checksum, stored)
	}
	file.Path = path
	return file, nil
}

// Verify reads the whole backup at path. It needs neither a network nor its directory.
func Verify(ctx context.Context, path string, onProgress ProgressFunc) (*File, error) {
	file, err := readFile(ctx, path, newStreamChecker, onProgress)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err == nil && file.RulesVersion > registry.RulesVersion {
		err = fmt.Errorf("it needs rules version %d, but this program implements version %d; use the release that wrote it",
			file.RulesVersion, registry.RulesVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no usable backup: %w", path, err)
	}
	return file, nil
}

// CheckNetwork fails unless the backup is of a ledger in the network of current.
func (f *File) CheckNetwork(current *registry.Registry) error {
	if f.Network != current.Network() {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is a backup of network %s, expected network %s", f.Path, f.Network, current.Network())
	}
	return nil
}

// CheckRevisions fails unless current has the revisions of the backup. A restore would otherwise fork the registry, and
// could repeat an incarnation.
func (f *File) CheckRevisions(current *registry.Registry) error {
	if f.Revision > current.Revision() {
		return ir.Errorf(ir.CodeInvalidRevision, "%s has revision %d, and the newest known one is %d; copy the newest "+
			"revisions directory here, from any host", f.Path, f.Revision, current.Revision())
	}
	if hashRevision(current, f.Revision) != f.RevisionHash {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d of %s differs from the network's; use an earlier backup", f.Revision, f.Path)
	}
	return nil
}

// Describe returns the backup's origin and extent as text.
func (f *File) Describe() string {
	return fmt.Sprintf("ledger %s up to block %d, taken from %s at %s, %.1f MB",
		f.Ledger, f.Height, f.Replica, f.TakenAt.Format(time.RFC3339), float64(f.Size)/1e6)
}
