package ledger

import (
	"cmp"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3"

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

// snapshotChunk is a part of a snapshot's stream.
type snapshotChunk struct {
	offset uint64
	isLast bool
	data   []byte
	// sentAt is the monotonic time of the first transmission, and sendCount the number of transmissions.
	sentAt    time.Duration
	sendCount int
}

func (c *snapshotChunk) getEnd() uint64 { return c.offset + uint64(len(c.data)) }

// Results in a snapshot's acknowledgement.
const (
	snapshotContinues byte = iota
	snapshotFinished
	snapshotFailed
)

type snapshotUpload struct {
	// transferID and index are 0 until the snapshot is announced, and reader is nil until it is open.
	transferID, index uint64
	reader            io.ReadCloser
	// chunks are read and not acknowledged. The first sentCount are in flight.
	chunks    []snapshotChunk
	sentCount int
	// acknowledgedOffset exceeds readOffset while a resumed upload skips what the receiver has.
	readOffset, acknowledgedOffset uint64
	isReading, isFullyRead         bool
	// hasProgress is cleared by reportCatchUp.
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

func (r *Replica) startUpload(peer *member) {
	r.stopUpload(peer)
	peer.follower.upload = &snapshotUpload{}
	r.acquireSnapshot(peer)
}

// acquireSnapshot gives an upload the stream that this replica retains for peer, or announces a new one.
func (r *Replica) acquireSnapshot(peer *member) {
	upload, retained := peer.follower.upload, &peer.catchUp
	isOverdue := upload.readTickCount >= maxSnapshotWaitTickCount && (r.committer.index != upload.index || !retained.isPending)
	switch {
	case retained.upload != nil && retained.index >= r.log.baseIndex:
		upload = retained.upload
		peer.follower.upload = upload
	case isOverdue || upload.index > 0 && !retained.isPending:
		position, reader, err := r.config.Disk.OpenSnapshot()
		checkError(err)
		upload.transferID, upload.index, upload.reader = r.env.Random().Uint64()|1, position.Index, reader
		r.releaseCatchUp(peer)
		*retained = catchUp{catchUpReport: catchUpReport{transferID: upload.transferID, index: upload.index}, upload: upload}
		r.announceCatchUp(peer, retained.catchUpReport)
	case upload.index == 0 && !r.committer.isRunning:
		upload.transferID, upload.index = r.env.Random().Uint64()|1, r.chooseSnapshotIndex()
		r.announceCatchUp(peer, catchUpReport{transferID: upload.transferID, index: upload.index})
		return
	default:
		return
	}
	r.env.Logger().Info("sending a snapshot", "ledger", r.config.Ledger, "to", peer.name, "index", upload.index)
	upload.window, upload.minRoundTrip, upload.retryTickCount = 1, 0, minChunkRetryTickCount
	upload.sentCount, upload.sentTickCount, upload.silentTickCount = 0, 0, 0
	r.advanceUpload(peer)
}

// advanceUpload fills the window, and reads ahead of it.
func (r *Replica) advanceUpload(peer *member) {
	upload := peer.follower.upload
	for ; upload.sentCount < min(len(upload.chunks), int(upload.window)); upload.sentCount++ {
		chunk := &upload.chunks[upload.sentCount]
		chunk.sentAt, chunk.sendCount = cmp.Or(chunk.sentAt, r.env.Elapsed()), chunk.sendCount+1
		r.sendChunk(peer, chunk)
	}
	missingCount := int(upload.window) + maxJobChunkCount - len(upload.chunks)
	if !upload.isReading && !upload.isFullyRead && missingCount > 0 {
		r.startChunkRead(peer, min(missingCount, maxJobChunkCount))
	}
}

// readChunks reads up to count chunks that start at offset, and omits those that end at or before skippedOffset.
func readChunks(reader io.Reader, offset, skippedOffset uint64, count, chunkBytes int) (chunks []snapshotChunk, end uint64, err error) {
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
		chunk := snapshotChunk{offset: offset, data: buffer[:size], isLast: err == io.EOF} //nolint:errorlint // Only a bare io.EOF ends a stream.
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

func (r *Replica) startChunkRead(peer *member, count int) {
	upload := peer.follower.upload
	upload.isReading, upload.readTickCount = true, 0
	var chunks []snapshotChunk
	offset, skippedOffset := upload.readOffset, upload.acknowledgedOffset
	r.offloadDiskJob(func() (err error) {
		chunks, offset, err = readChunks(upload.reader, offset, skippedOffset, count, r.config.SnapshotChunkBytes)
		return err
	}, func(err error) {
		upload.isReading, upload.readTickCount = false, 0
		if err == nil {
			upload.chunks, upload.readOffset, upload.hasProgress = append(upload.chunks, chunks...), offset, true
			upload.isFullyRead = len(chunks) > 0 && chunks[len(chunks)-1].isLast
		} else if peer.catchUp.upload == upload {
			peer.catchUp.upload = nil
		}
		switch {
		case peer.follower.upload != upload:
			r.closeUnusedUpload(peer, upload)
		case errors.Is(err, storage.ErrCorrupt):
			checkError(err)
		case err != nil:
			r.env.Logger().Warn("cannot read the snapshot", "ledger", r.config.Ledger, "error", err)
			r.failUpload(peer)
		default:
			r.dropAcknowledgedChunks(peer)
			r.advanceUpload(peer)
		}
	})
}

func (r *Replica) sendChunk(peer *member, chunk *snapshotChunk) {
	frame := wire.AppendUint(r.startPeerFrame(peer, frameSnapshotChunk, len(chunk.data)), peer.follower.upload.transferID)
	r.env.Send(peer.name, append(wire.AppendBool(wire.AppendUint(frame, chunk.offset), chunk.isLast), chunk.data...))
}

func (r *Replica) receiveSnapshotAck(peer *member, reader *wire.Reader) error {
	transferID := reader.Uint()
	offset := reader.Uint()
	result := byte(reader.Bounded(uint64(snapshotFailed)))
	upload := peer.follower.upload
	if err := reader.Finish(); err != nil || upload == nil || upload.reader == nil || upload.transferID != transferID {
		return err
	}
	upload.silentTickCount = 0
	switch {
	case result == snapshotFinished:
		r.counters.SnapshotsSent++
		// Raft would continue after the index of its own request, which is not that of the snapshot.
		r.discardUpload(peer)
		r.resetProgress(peer)
	case result == snapshotFailed:
		r.failUpload(peer)
	case offset > upload.acknowledgedOffset:
		upload.acknowledgedOffset, upload.hasProgress, upload.sentTickCount = offset, true, 0
		r.dropAcknowledgedChunks(peer)
		r.advanceUpload(peer)
	}
	return nil
}

// dropAcknowledgedChunks keeps the last chunk, whose repeats ask for the result.
func (r *Replica) dropAcknowledgedChunks(peer *member) {
	upload := peer.follower.upload
	for len(upload.chunks) > 0 && !upload.chunks[0].isLast && upload.chunks[0].getEnd() <= upload.acknowledgedOffset {
		if chunk := upload.chunks[0]; chunk.sendCount == 1 {
			roundTrip := r.env.Elapsed() - chunk.sentAt
			upload.retryTickCount = min(minChunkRetryTickCount+2*int(roundTrip/heartbeatInterval), maxChunkRetryTickCount)
			if peer.acceptsCopyFrames() { // Earlier releases drop the chunks that arrive during a write.
				upload.adjustWindow(roundTrip)
			}
		}
		upload.chunks[0], upload.chunks = snapshotChunk{}, upload.chunks[1:]
		upload.sentCount = max(upload.sentCount-1, 0)
	}
}

// adjustWindow doubles the window in each round trip without a queue on the link, and halves it in the others.
func (u *snapshotUpload) adjustWindow(roundTrip time.Duration) {
	u.minRoundTrip = min(cmp.Or(u.minRoundTrip, roundTrip), roundTrip)
	if roundTrip <= u.minRoundTrip+maxChunkQueueDelay {
		u.window = min(u.window+1, maxWindowChunkCount)
	} else {
		u.window = max(u.window-0.5, 1)
	}
}

// checkUpload runs on each heartbeat tick.
func (r *Replica) checkUpload(peer *member) {
	upload := peer.follower.upload
	if upload == nil {
		return
	}
	if upload.isReading || upload.reader == nil {
		// Only a leader sends snapshots, and another upload would read the same disk.
		if upload.readTickCount++; upload.readTickCount%maxUploadSilentTickCount == 0 {
			r.handOverAfterStall("the read of a snapshot")
		}
	}
	if upload.reader == nil {
		r.openDueSnapshots()
		return
	}
	if upload.sentCount == 0 {
		if upload.readOffset < upload.acknowledgedOffset { // An empty chunk renews the receiver's timeout.
			r.sendChunk(peer, &snapshotChunk{offset: upload.acknowledgedOffset})
		}
		return
	}
	upload.silentTickCount++
	upload.sentTickCount++
	if upload.silentTickCount > maxUploadSilentTickCount {
		r.failUpload(peer)
	} else if upload.sentTickCount >= upload.retryTickCount {
		upload.retryTickCount = min(2*upload.retryTickCount, maxChunkRetryTickCount)
		upload.window, upload.sentCount, upload.sentTickCount = 1, 0, 0
		r.advanceUpload(peer)
	}
}

func (r *Replica) failUpload(peer *member) {
	r.discardUpload(peer)
	r.node.ReportSnapshot(peer.getRaftID(), raft.SnapshotFailure)
}

// discardUpload ends an upload that cannot be resumed.
func (r *Replica) discardUpload(peer *member) {
	if peer.catchUp.upload == peer.follower.upload {
		peer.catchUp.upload = nil
	}
	r.stopUpload(peer)
}

func (r *Replica) stopUpload(peer *member) {
	upload := peer.follower.upload
	peer.follower.upload = nil
	r.closeUnusedUpload(peer, upload)
}

func (r *Replica) closeUnusedUpload(peer *member, upload *snapshotUpload) {
	if upload == nil || upload.reader == nil || upload.isReading || upload == peer.follower.upload || upload == peer.catchUp.upload {
		return
	}
	if err := upload.reader.Close(); err != nil {
		r.env.Logger().Warn("cannot close the snapshot", "ledger", r.config.Ledger, "error", err)
	}
}
