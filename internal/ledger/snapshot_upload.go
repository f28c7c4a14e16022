package ledger

import (
	"errors"
	"io"

	"go.etcd.io/raft/v3"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A chunk is repeated after at least minChunkRetryTickCount heartbeat ticks without an acknowledgement, and the
// upload ends after maxUploadSilentTickCount.
const (
	minChunkRetryTickCount   = 4
	maxChunkRetryTickCount   = 32
	maxUploadSilentTickCount = 50
)

// snapshotChunk is a part of a snapshot's stream. One chunk at a time is unacknowledged.
type snapshotChunk struct {
	transferID, offset uint64
	isLast             bool
	data               []byte
}

// Results in a snapshot's acknowledgement.
const (
	snapshotContinues byte = iota
	snapshotFinished
	snapshotFailed
)

type snapshotUpload struct {
	position logPosition
	reader   io.ReadCloser
	// chunk is the unacknowledged chunk, or while isReading only the offset of the next one.
	chunk           snapshotChunk
	isReading       bool
	readTickCount   int
	silentTickCount int
	// The chunk is repeated when sentTickCount, the ticks since it was last sent, reaches retryTickCount. A repeat
	// delays the next chunk on a slow link, so it doubles retryTickCount until a chunk needs none.
	sentTickCount, retryTickCount int
	isRepeated                    bool
}

func (r *Replica) startUpload(peer *member) {
	r.abortUpload(peer)
	position, reader, err := r.config.Disk.OpenSnapshot()
	checkError(err)
	r.env.Logger().Info("sending a snapshot", "ledger", r.config.Ledger, "to", peer.name, "index", position.Index)
	peer.follower.upload = &snapshotUpload{
		position: logPosition{term: position.Term, index: position.Index}, reader: reader,
		chunk: snapshotChunk{transferID: r.env.Random().Uint64() | 1}, retryTickCount: minChunkRetryTickCount,
	}
	r.readNextChunk(peer)
}

func (r *Replica) readNextChunk(peer *member) {
	upload := peer.follower.upload
	upload.chunk.offset += uint64(len(upload.chunk.data))
	upload.chunk.data, upload.isReading, upload.readTickCount = nil, true, 0
	data := make([]byte, r.config.SnapshotChunkBytes)
	isLast := false
	r.offloadDiskJob(func() (err error) {
		// io.ReadFull would not tell the end of the stream from a truncated file below it.
		size := 0
		for size < len(data) && err == nil {
			var count int
			count, err = upload.reader.Read(data[size:])
			size += count
		}
		data, isLast = data[:size], err == io.EOF
		if isLast { //nolint:errorlint // Only a bare io.EOF ends a stream.
			return nil
		}
		return err
	}, func(err error) {
		upload.isReading = false
		switch {
		case peer.follower.upload != upload:
			r.closeUpload(upload)
		case errors.Is(err, storage.ErrCorrupt):
			checkError(err)
		case err != nil:
			r.env.Logger().Warn("cannot read the snapshot", "ledger", r.config.Ledger, "error", err)
			r.endUpload(peer, raft.SnapshotFailure)
		default:
			upload.chunk.data = data
			upload.chunk.isLast = isLast
			upload.silentTickCount, upload.isRepeated = 0, false
			r.sendChunk(peer)
		}
	})
}

func (r *Replica) sendChunk(peer *member) {
	chunk := &peer.follower.upload.chunk
	peer.follower.upload.sentTickCount = 0
	frame := wire.AppendUint(wire.AppendUint(r.startPeerFrame(peer, frameSnapshotChunk, len(chunk.data)), chunk.transferID), chunk.offset)
	r.env.Send(peer.name, append(wire.AppendBool(frame, chunk.isLast), chunk.data...))
}

func (r *Replica) receiveSnapshotAck(peer *member, reader *wire.Reader) error {
	transferID := reader.Uint()
	offset := reader.Uint()
	result := byte(reader.Bounded(uint64(snapshotFailed)))
	upload := peer.follower.upload
	if err := reader.Finish(); err != nil || upload == nil || upload.chunk.transferID != transferID {
		return err
	}
	upload.silentTickCount = 0
	switch chunk := &upload.chunk; {
	case result == snapshotFinished:
		r.counters.SnapshotsSent++
		r.endUpload(peer, raft.SnapshotFinish)
	case result == snapshotFailed:
		r.endUpload(peer, raft.SnapshotFailure)
	case !upload.isReading && !chunk.isLast && offset == chunk.offset+uint64(len(chunk.data)):
		if !upload.isRepeated {
			upload.retryTickCount = min(minChunkRetryTickCount+2*upload.sentTickCount, maxChunkRetryTickCount)
		}
		r.readNextChunk(peer)
	}
	return nil
}

// checkUpload runs on each heartbeat tick.
func (r *Replica) checkUpload(peer *member) {
	upload := peer.follower.upload
	if upload == nil {
		return
	}
	if upload.isReading {
		// Only a leader sends snapshots, and another upload would read the same disk.
		if upload.readTickCount++; upload.readTickCount%maxUploadSilentTickCount == 0 {
			r.handOverAfterStall("the read of a snapshot")
		}
		return
	}
	upload.silentTickCount++
	upload.sentTickCount++
	if upload.silentTickCount > maxUploadSilentTickCount {
		r.endUpload(peer, raft.SnapshotFailure)
	} else if upload.sentTickCount >= upload.retryTickCount {
		upload.retryTickCount, upload.isRepeated = min(2*upload.retryTickCount, maxChunkRetryTickCount), true
		r.sendChunk(peer)
	}
}

func (r *Replica) endUpload(peer *member, status raft.SnapshotStatus) {
	r.abortUpload(peer)
	r.node.ReportSnapshot(peer.getRaftID(), status)
}

func (r *Replica) abortUpload(peer *member) {
	if upload := peer.follower.upload; upload != nil && !upload.isReading {
		r.closeUpload(upload)
	}
	peer.follower.upload = nil
}

func (r *Replica) closeUpload(upload *snapshotUpload) {
	if err := upload.reader.Close(); err != nil {
		r.env.Logger().Warn("cannot close the snapshot", "ledger", r.config.Ledger, "error", err)
	}
}
