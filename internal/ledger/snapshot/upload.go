// Package snapshot transfers a stored state from a leader to a follower that its log cannot bring up to date.
package snapshot

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	// Chunks are repeated after at least minChunkRetryTickCount heartbeat ticks without progress, and the upload ends
	// after maxUploadSilentTickCount without an acknowledgement.
	minChunkRetryTickCount   = 4
	maxChunkRetryTickCount   = 32
	maxUploadSilentTickCount = 50
	// maxSnapshotWaitTickCount bounds the wait for an announced index, whose entry may need the receiver to commit.
	maxSnapshotWaitTickCount = 10
	// maxWindowChunkCount keeps the unacknowledged chunks below the transport's limit for one peer.
	maxWindowChunkCount = 24
	// maxJobChunkCount bounds the chunks of one disk job.
	maxJobChunkCount = 8
	// maxChunkQueueDelay is the time in the link's queue above which the window shrinks. Heartbeats wait as long.
	maxChunkQueueDelay = 100 * time.Millisecond
)

// Chunk is a part of a snapshot's stream.
type Chunk struct {
	offset uint64
	isLast bool
	data   []byte
	// sentAt is the monotonic time of the first transmission, and sendCount the number of transmissions.
	sentAt    time.Duration
	sendCount int
}

func (c *Chunk) getEnd() uint64 { return c.offset + uint64(len(c.data)) }

// Results in a snapshot's acknowledgement.
const (
	snapshotContinues byte = iota
	snapshotFinished
	snapshotFailed
)

type uploadState struct {
	// transferID and index are 0 until the snapshot is announced, and reader is nil until it is open.
	transferID, index uint64
	reader            io.ReadCloser
	// chunks are read and not acknowledged. The first sentCount are in flight.
	chunks    []Chunk
	sentCount int
	// acknowledgedOffset exceeds readOffset while a resumed upload skips what the receiver has.
	readOffset, acknowledgedOffset uint64
	isReading, isFullyRead         bool
	// hasProgress is cleared by ReportCatchUp.
	hasProgress bool
	// window is the number of chunks that may be in flight.
	window       float64
	minRoundTrip time.Duration
	// readTickCount counts the ticks of the wait for the snapshot or of the read in progress.
	readTickCount, silentTickCount int
	// The chunks are repeated when sentTickCount, the ticks since the last progress or repeat, reaches retryTickCount.
	// A repeat delays the next chunk on a slow link, so it doubles retryTickCount until a chunk needs none.
	sentTickCount, retryTickCount int
}

// Source is the replica whose stored state an Uploader sends.
type Source struct {
	Open       func() (storage.Position, io.ReadCloser, error)
	ChunkBytes int
	// Log and Applied are only read.
	Log     *raftlog.Log
	Applied *raftlog.Applied
	// GetCommit returns the last entry of the newest commit of the state, and whether that is in progress.
	GetCommit func() (index uint64, isRunning bool)
	// ScheduleCommit is called when the result of IsDue may have changed.
	ScheduleCommit func()
	// ChooseIndex returns the index of a new snapshot, which is not before the applied one.
	ChooseIndex func() uint64
	// FinishUpload is called once peer has installed the snapshot, or the upload has failed.
	FinishUpload func(peer *group.Member, isInstalled bool)
}

// Uploader sends a leader's snapshots, and retains on every member what a successor needs to continue them.
type Uploader struct {
	env    *eventloop.Loop
	group  *group.Group
	source Source
	// uploads and catchUps are indexed by group.Member.Index. Only a leader has uploads.
	uploads  []*uploadState
	catchUps []catchUp
}

// NewUploader returns an uploader without transfers.
func NewUploader(env *eventloop.Loop, members *group.Group, source Source) *Uploader {
	count := len(members.Members)
	return &Uploader{env: env, group: members, source: source, uploads: make([]*uploadState, count), catchUps: make([]catchUp, count)}
}

// GetProgress returns that of the upload to peer.
func (u *Uploader) GetProgress(peer *group.Member) Progress {
	upload := u.uploads[peer.Index]
	if upload == nil {
		return Progress{}
	}
	return Progress{TransferID: upload.transferID, Offset: upload.acknowledgedOffset, HasDiskJob: upload.isReading}
}

// GetUploadIndex returns the index of the snapshot for peer, which is 0 until it is announced.
func (u *Uploader) GetUploadIndex(peer *group.Member) (index uint64, isUploading bool) {
	if upload := u.uploads[peer.Index]; upload != nil {
		return upload.index, true
	}
	return 0, false
}

// IsStalled reports whether an upload has waited for this replica's disk for maxUploadSilentTickCount ticks.
func (u *Uploader) IsStalled() bool {
	return slices.ContainsFunc(u.uploads, func(upload *uploadState) bool {
		return upload != nil && upload.readTickCount >= maxUploadSilentTickCount
	})
}

// StartUpload starts or resumes the transfer of a snapshot to peer.
func (u *Uploader) StartUpload(peer *group.Member) {
	u.StopUpload(peer)
	u.uploads[peer.Index] = &uploadState{}
	u.acquireSnapshot(peer)
}

// acquireSnapshot gives an upload the stream that this replica retains for peer, or announces a new one.
func (u *Uploader) acquireSnapshot(peer *group.Member) {
	upload, retained := u.uploads[peer.Index], &u.catchUps[peer.Index]
	commitIndex, isCommitting := u.source.GetCommit()
	isOverdue := upload.readTickCount >= maxSnapshotWaitTickCount && (commitIndex != upload.index || !retained.isPending)
	switch {
	case retained.upload != nil && retained.index >= u.source.Log.GetBaseIndex():
		upload = retained.upload
		u.uploads[peer.Index] = upload
	case isOverdue || upload.index > 0 && !retained.isPending:
		position, reader, err := u.source.Open()
		eventloop.CheckError(err)
		upload.transferID, upload.index, upload.reader = u.env.Random().Uint64()|1, position.Index, reader
		u.ReleaseCatchUp(peer)
		*retained = catchUp{catchUpReport: catchUpReport{transferID: upload.transferID, index: upload.index}, upload: upload}
		u.announceCatchUp(peer, retained.catchUpReport)
	case upload.index == 0 && !isCommitting:
		upload.transferID, upload.index = u.env.Random().Uint64()|1, u.source.ChooseIndex()
		u.announceCatchUp(peer, catchUpReport{transferID: upload.transferID, index: upload.index})
		return
	default:
		return
	}
	u.env.Logger().Info("sending a snapshot", "ledger", u.group.Ledger, "to", peer.Name, "index", upload.index)
	upload.window, upload.minRoundTrip, upload.retryTickCount = 1, 0, minChunkRetryTickCount
	upload.sentCount, upload.sentTickCount, upload.silentTickCount = 0, 0, 0
	u.advanceUpload(peer)
}

// advanceUpload fills the window, and reads ahead of it.
func (u *Uploader) advanceUpload(peer *group.Member) {
	upload := u.uploads[peer.Index]
	for ; upload.sentCount < min(len(upload.chunks), int(upload.window)); upload.sentCount++ {
		chunk := &upload.chunks[upload.sentCount]
		chunk.sentAt, chunk.sendCount = cmp.Or(chunk.sentAt, u.env.Elapsed()), chunk.sendCount+1
		u.sendChunk(peer, chunk)
	}
	missingCount := int(upload.window) + maxJobChunkCount - len(upload.chunks)
	if !upload.isReading && !upload.isFullyRead && missingCount > 0 {
		u.startChunkRead(peer, min(missingCount, maxJobChunkCount))
	}
}

// readChunks reads up to count chunks that start at offset, and omits those that end at or before skippedOffset.
func readChunks(reader io.Reader, offset, skippedOffset uint64, count, chunkBytes int) (chunks []Chunk, end uint64, err error) {
	var buffer []byte
	for range count {
		if buffer == nil {
			buffer = make([]byte, chunkBytes)
		}
		// io.ReadFull would not tell the end of the stream from a truncated file below it.
		size := 0
		for size < chunkBytes && err == nil {
			var readCount int
			readCount, err = reader.Read(buffer[size:])
			size += readCount
		}
		chunk := Chunk{offset: offset, data: buffer[:size], isLast: err == io.EOF} //nolint:errorlint // Only a bare io.EOF ends a stream.
		if offset = chunk.getEnd(); chunk.isLast {
			return append(chunks, chunk), offset, nil
		}
		if err != nil {
			return nil, 0, err
		}
		if offset > skippedOffset {
			chunks, buffer = append(chunks, chunk), nil
		}
	}
	return chunks, offset, nil
}

func (u *Uploader) startChunkRead(peer *group.Member, count int) {
	upload := u.uploads[peer.Index]
	upload.isReading, upload.readTickCount = true, 0
	var chunks []Chunk
	offset, skippedOffset := upload.readOffset, upload.acknowledgedOffset
	u.env.OffloadDiskJob(func() (err error) {
		chunks, offset, err = readChunks(upload.reader, offset, skippedOffset, count, u.source.ChunkBytes)
		return err
	}, func(err error) {
		upload.isReading, upload.readTickCount = false, 0
		if err == nil {
			upload.chunks, upload.readOffset, upload.hasProgress = append(upload.chunks, chunks...), offset, true
			upload.isFullyRead = len(chunks) > 0 && chunks[len(chunks)-1].isLast
		} else if u.catchUps[peer.Index].upload == upload {
			u.catchUps[peer.Index].upload = nil
		}
		switch {
		case u.uploads[peer.Index] != upload:
			u.closeUnusedUpload(peer, upload)
		case errors.Is(err, storage.ErrCorrupt):
			eventloop.CheckError(err)
		case err != nil:
			u.env.Logger().Warn("cannot read the snapshot", "ledger", u.group.Ledger, "error", err)
			u.failUpload(peer)
		default:
			u.dropAcknowledgedChunks(peer)
			u.advanceUpload(peer)
		}
	})
}

func (u *Uploader) sendChunk(peer *group.Member, chunk *Chunk) {
	frame := wire.AppendUint(u.group.StartFrame(peer, group.FrameSnapshotChunk, len(chunk.data)), u.uploads[peer.Index].transferID)
	u.env.Send(peer.Name, append(wire.AppendBool(wire.AppendUint(frame, chunk.offset), chunk.isLast), chunk.data...))
}

// ReceiveSnapshotAck handles a group.FrameSnapshotAck.
func (u *Uploader) ReceiveSnapshotAck(peer *group.Member, reader *wire.Reader) error {
	transferID := reader.Uint()
	offset := reader.Uint()
	result := byte(reader.Bounded(uint64(snapshotFailed)))
	upload := u.uploads[peer.Index]
	if err := reader.Finish(); err != nil || upload == nil || upload.reader == nil || upload.transferID != transferID {
		return err
	}
	upload.silentTickCount = 0
	switch {
	case result == snapshotFinished:
		u.DiscardUpload(peer)
		u.source.FinishUpload(peer, true)
	case result == snapshotFailed:
		u.failUpload(peer)
	case offset > upload.acknowledgedOffset:
		upload.acknowledgedOffset, upload.hasProgress, upload.sentTickCount = offset, true, 0
		u.dropAcknowledgedChunks(peer)
		u.advanceUpload(peer)
	}
	return nil
}

// dropAcknowledgedChunks keeps the last chunk, whose repeats ask for the result.
func (u *Uploader) dropAcknowledgedChunks(peer *group.Member) {
	upload := u.uploads[peer.Index]
	for len(upload.chunks) > 0 && !upload.chunks[0].isLast && upload.chunks[0].getEnd() <= upload.acknowledgedOffset {
		if chunk := upload.chunks[0]; chunk.sendCount == 1 {
			roundTrip := u.env.Elapsed() - chunk.sentAt
			upload.retryTickCount = min(minChunkRetryTickCount+2*int(roundTrip/group.HeartbeatInterval), maxChunkRetryTickCount)
			if peer.AcceptsCopyFrames() { // Earlier releases drop the chunks that arrive during a write.
				upload.adjustWindow(roundTrip)
			}
		}
		upload.chunks[0], upload.chunks = Chunk{}, upload.chunks[1:]
		upload.sentCount = max(upload.sentCount-1, 0)
	}
}

// adjustWindow doubles the window in each round trip without a queue on the link, and halves it in the others.
func (u *uploadState) adjustWindow(roundTrip time.Duration) {
	u.minRoundTrip = min(cmp.Or(u.minRoundTrip, roundTrip), roundTrip)
	if roundTrip <= u.minRoundTrip+maxChunkQueueDelay {
		u.window = min(u.window+1, maxWindowChunkCount)
	} else {
		u.window = max(u.window-0.5, 1)
	}
}

// CheckUpload runs on each heartbeat tick. It calls handleStall when this replica's disk is too slow.
func (u *Uploader) CheckUpload(peer *group.Member, handleStall func()) {
	upload := u.uploads[peer.Index]
	if upload == nil {
		return
	}
	if upload.isReading || upload.reader == nil {
		// Only a leader sends snapshots, and another upload would read the same disk.
		if upload.readTickCount++; upload.readTickCount%maxUploadSilentTickCount == 0 {
			handleStall()
		}
	}
	if upload.reader == nil {
		u.OpenDueSnapshots()
		return
	}
	if upload.sentCount == 0 {
		if upload.readOffset < upload.acknowledgedOffset { // An empty chunk renews the receiver's timeout.
			u.sendChunk(peer, &Chunk{offset: upload.acknowledgedOffset})
		}
		return
	}
	upload.silentTickCount++
	upload.sentTickCount++
	if upload.silentTickCount > maxUploadSilentTickCount {
		u.failUpload(peer)
	} else if upload.sentTickCount >= upload.retryTickCount {
		upload.retryTickCount = min(2*upload.retryTickCount, maxChunkRetryTickCount)
		upload.window, upload.sentCount, upload.sentTickCount = 1, 0, 0
		u.advanceUpload(peer)
	}
}

func (u *Uploader) failUpload(peer *group.Member) {
	u.DiscardUpload(peer)
	u.source.FinishUpload(peer, false)
}

// DiscardUpload ends an upload that cannot be resumed.
func (u *Uploader) DiscardUpload(peer *group.Member) {
	if u.catchUps[peer.Index].upload == u.uploads[peer.Index] {
		u.catchUps[peer.Index].upload = nil
	}
	u.StopUpload(peer)
}

// StopUpload ends the upload to peer. A retained stream stays open.
func (u *Uploader) StopUpload(peer *group.Member) {
	upload := u.uploads[peer.Index]
	u.uploads[peer.Index] = nil
	u.closeUnusedUpload(peer, upload)
}

func (u *Uploader) closeUnusedUpload(peer *group.Member, upload *uploadState) {
	if upload == nil || upload.reader == nil || upload.isReading || upload == u.uploads[peer.Index] || upload == u.catchUps[peer.Index].upload {
		return
	}
	if err := upload.reader.Close(); err != nil {
		u.env.Logger().Warn("cannot close the snapshot", "ledger", u.group.Ledger, "error", err)
	}
}
