package snapshot

import (
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// Sealed is a complete snapshot. Its receiver must install it or abort Writer, and then call Acknowledge.
type Sealed struct {
	Position    raftlog.Position
	Spans       raftlog.TermSpans
	Sender      group.LeaderIdentity
	Writer      storage.SnapshotWriter
	Acknowledge func()
}

// Downloader receives one snapshot at a time.
type Downloader struct {
	env          *eventloop.Loop
	group        *group.Group
	openWriter   func() (storage.SnapshotWriter, error)
	handleSealed func(Sealed)
	download     *downloadState
	// installedID is the transfer ID of the last acknowledged snapshot.
	installedID uint64
}

// NewDownloader returns a downloader that writes each snapshot to a result of openWriter.
func NewDownloader(
	env *eventloop.Loop, members *group.Group, openWriter func() (storage.SnapshotWriter, error), handleSealed func(Sealed),
) *Downloader {
	return &Downloader{env: env, group: members, openWriter: openWriter, handleSealed: handleSealed}
}

// Progress describes a transfer. The zero value stands for none.
type Progress struct {
	TransferID uint64
	// Offset is the size of the part of the stream that the follower has.
	Offset uint64
	// HasDiskJob is set while a chunk is read or written.
	HasDiskJob bool
}

// GetProgress returns that of the current download.
func (d *Downloader) GetProgress() Progress {
	if d.download == nil {
		return Progress{}
	}
	return Progress{TransferID: d.download.transferID, Offset: d.download.offset, HasDiskJob: d.download.isWriting}
}

type downloadState struct {
	transferID uint64
	// peer has sent the last chunk, as the leader sender.
	peer   *group.Member
	sender group.LeaderIdentity
	writer storage.SnapshotWriter
	// chunks are not written yet, and end at offset. earlyChunks, by their offsets, have overtaken a missing one.
	chunks      []Chunk
	earlyChunks map[uint64]Chunk
	offset      uint64
	isWriting   bool
	// isComplete is set once chunks has had the last one.
	isComplete bool
	// timer ends a download that its leader has given up.
	timer eventloop.Deadline
	// encodedSpans is the value of raftlog.TermSpansKey in the sealed snapshot.
	encodedSpans []byte
}

// DownloadTimeout is twice the time after which a leader ends a silent upload.
const DownloadTimeout = 2 * maxUploadSilentTickCount * group.HeartbeatInterval

// maxBufferedChunkCount unwritten chunks are acknowledged, so that a sync does not leave the link idle.
const maxBufferedChunkCount = 32

// addChunk ignores a duplicate, and a chunk beyond the window of any sender.
func (d *downloadState) addChunk(chunk Chunk) {
	isFull := len(d.chunks) >= maxBufferedChunkCount+maxWindowChunkCount ||
		chunk.offset > d.offset && len(d.earlyChunks) >= maxWindowChunkCount
	if isFull || d.isComplete || chunk.offset < d.offset || len(chunk.data) == 0 && !chunk.isLast {
		return
	}
	d.earlyChunks[chunk.offset] = chunk
	for next, isFound := d.earlyChunks[d.offset]; isFound && !d.isComplete; next, isFound = d.earlyChunks[d.offset] {
		delete(d.earlyChunks, d.offset)
		d.chunks, d.offset, d.isComplete = append(d.chunks, next), next.getEnd(), next.isLast
	}
}

func (d *downloadState) getAcknowledgedOffset() uint64 {
	if len(d.chunks) > maxBufferedChunkCount {
		return d.chunks[maxBufferedChunkCount].offset
	}
	return d.offset
}

// ReadChunk decodes a group.FrameSnapshotChunk.
func ReadChunk(reader *wire.Reader) (transferID uint64, chunk Chunk, err error) {
	transferID = reader.Uint()
	chunk = Chunk{offset: reader.Uint(), isLast: reader.Bool(), data: reader.Rest()}
	return transferID, chunk, reader.Finish()
}

// ReceiveChunk stores and acknowledges a chunk of peer, the leader of term.
func (d *Downloader) ReceiveChunk(peer *group.Member, term, transferID uint64, chunk Chunk) {
	if transferID == d.installedID {
		d.sendSnapshotAck(peer, transferID, 0, snapshotFinished)
		return
	}
	if d.download == nil || d.download.transferID != transferID {
		if chunk.offset != 0 {
			d.sendSnapshotAck(peer, transferID, 0, snapshotFailed)
			return
		}
		if d.download != nil && d.download.isWriting {
			// The leader repeats the chunk with backoff. After snapshotFailed, it would start another upload at once.
			d.sendSnapshotAck(peer, transferID, 0, snapshotContinues)
			return
		}
		d.AbortDownload()
		writer, err := d.openWriter()
		eventloop.CheckError(err)
		d.download = &downloadState{transferID: transferID, writer: writer, earlyChunks: map[uint64]Chunk{}}
	}
	download := d.download
	download.peer, download.sender = peer, group.LeaderIdentity{Term: term, Incarnation: peer.Incarnation}
	d.env.SetDeadline(&download.timer, d.env.Elapsed()+DownloadTimeout, d.AbortDownload)
	download.addChunk(chunk)
	d.sendSnapshotAck(peer, transferID, download.getAcknowledgedOffset(), snapshotContinues)
	d.writeChunks()
}

func (d *Downloader) sendSnapshotAck(peer *group.Member, transferID, offset uint64, result byte) {
	frame := wire.AppendUint(wire.AppendUint(d.group.StartFrame(peer, group.FrameSnapshotAck, 0), transferID), offset)
	d.env.Send(peer.Name, append(frame, result))
}

func (d *Downloader) writeChunks() {
	download := d.download
	if download.isWriting || len(download.chunks) == 0 {
		return
	}
	download.isWriting = true
	chunks := slices.Clone(download.chunks[:min(len(download.chunks), maxJobChunkCount)])
	isLast := chunks[len(chunks)-1].isLast
	var position storage.Position
	d.env.OffloadDiskJob(func() (err error) {
		for index := 0; index < len(chunks) && err == nil; index++ {
			_, err = download.writer.Write(chunks[index].data)
		}
		if err == nil && isLast {
			position, err = download.writer.Seal()
		}
		if err == nil && isLast {
			download.encodedSpans, err = download.writer.GetValue([]byte(raftlog.TermSpansKey))
		}
		return err
	}, func(err error) {
		download.isWriting = false
		if d.download != download {
			download.writer.Abort()
			return
		}
		if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrForeign) {
			// The stream is invalid, not this replica's disk.
			d.env.Logger().Warn("refused a snapshot", "ledger", d.group.Ledger, "from", download.peer.Name, "error", err)
			d.AbortDownload()
			d.sendSnapshotAck(download.peer, download.transferID, 0, snapshotFailed)
			return
		}
		eventloop.CheckError(err)
		if isLast {
			d.finishDownload(raftlog.Position{Term: position.Term, Index: position.Index})
			return
		}
		wasFull := len(download.chunks) > maxBufferedChunkCount
		if download.chunks = slices.Delete(download.chunks, 0, len(chunks)); wasFull {
			d.sendSnapshotAck(download.peer, download.transferID, download.getAcknowledgedOffset(), snapshotContinues)
		}
		d.writeChunks()
	})
}

// AbortDownload drops the current download, if any.
func (d *Downloader) AbortDownload() {
	if d.download == nil {
		return
	}
	if d.download.timer.Stop(); !d.download.isWriting {
		d.download.writer.Abort()
	}
	d.download = nil
}

func (d *Downloader) finishDownload(position raftlog.Position) {
	download := d.download
	download.timer.Stop()
	d.download = nil
	d.handleSealed(Sealed{
		Position: position, Spans: raftlog.DecodeTermSpans(download.encodedSpans), Sender: download.sender, Writer: download.writer,
		Acknowledge: func() {
			d.installedID = download.transferID
			d.sendSnapshotAck(download.peer, download.transferID, 0, snapshotFinished)
		},
	})
}
