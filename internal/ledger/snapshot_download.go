package ledger

import (
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

type snapshotDownload struct {
	transferID uint64
	// peer has sent the last chunk, as the leader sender.
	peer   *member
	sender leaderIdentity
	writer storage.SnapshotWriter
	// chunks are not written yet, and end at offset. earlyChunks, by their offsets, have overtaken a missing one.
	chunks      []snapshotChunk
	earlyChunks map[uint64]snapshotChunk
	offset      uint64
	isWriting   bool
	// isComplete is set once chunks has had the last one.
	isComplete bool
	// timer ends a download that its leader has given up.
	timer deadline
	// encodedSpans is the value of termSpansKey in the sealed snapshot.
	encodedSpans []byte
}

// downloadTimeout is twice the time after which a leader ends a silent upload.
const downloadTimeout = 2 * maxUploadSilentTickCount * heartbeatInterval

// maxBufferedChunkCount unwritten chunks are acknowledged, so that a sync does not leave the link idle.
const maxBufferedChunkCount = 32

// addChunk ignores a duplicate, and a chunk beyond the window of any sender.
func (d *snapshotDownload) addChunk(chunk snapshotChunk) {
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

func (d *snapshotDownload) getAcknowledgedOffset() uint64 {
	if len(d.chunks) > maxBufferedChunkCount {
		return d.chunks[maxBufferedChunkCount].offset
	}
	return d.offset
}

func (r *Replica) receiveSnapshotChunk(peer *member, reader *wire.Reader) error {
	transferID := reader.Uint()
	chunk := snapshotChunk{offset: reader.Uint(), isLast: reader.Bool(), data: reader.Rest()}
	if err := reader.Finish(); err != nil || peer != r.election.termLeader {
		return err
	}
	r.recordLeaderContact()
	if transferID == r.installedSnapshotID {
		r.sendSnapshotAck(peer, transferID, 0, snapshotFinished)
		return nil
	}
	if r.download == nil || r.download.transferID != transferID {
		if chunk.offset != 0 {
			r.sendSnapshotAck(peer, transferID, 0, snapshotFailed)
			return nil
		}
		if r.download != nil && r.download.isWriting {
			// The leader repeats the chunk with backoff. After snapshotFailed, it would start another upload at once.
			r.sendSnapshotAck(peer, transferID, 0, snapshotContinues)
			return nil
		}
		r.abortDownload()
		writer, err := r.config.Disk.ReceiveSnapshot()
		checkError(err)
		r.download = &snapshotDownload{transferID: transferID, writer: writer, earlyChunks: map[uint64]snapshotChunk{}}
	}
	download := r.download
	download.peer, download.sender = peer, leaderIdentity{r.hardState.Term, peer.incarnation}
	r.setDeadline(&download.timer, r.env.Elapsed()+downloadTimeout, (*Replica).abortDownload)
	download.addChunk(chunk)
	r.sendSnapshotAck(peer, transferID, download.getAcknowledgedOffset(), snapshotContinues)
	r.writeChunks()
	return nil
}

func (r *Replica) sendSnapshotAck(peer *member, transferID, offset uint64, result byte) {
	frame := wire.AppendUint(wire.AppendUint(r.startPeerFrame(peer, frameSnapshotAck, 0), transferID), offset)
	r.env.Send(peer.name, append(frame, result))
}

func (r *Replica) writeChunks() {
	download := r.download
	if download.isWriting || len(download.chunks) == 0 {
		return
	}
	download.isWriting = true
	chunks := slices.Clone(download.chunks[:min(len(download.chunks), maxJobChunkCount)])
	isLast := chunks[len(chunks)-1].isLast
	var position storage.Position
	r.offloadDiskJob(func() (err error) {
		for index := 0; index < len(chunks) && err == nil; index++ {
			_, err = download.writer.Write(chunks[index].data)
		}
		if err == nil && isLast {
			position, err = download.writer.Seal()
		}
		if err == nil && isLast {
			download.encodedSpans, err = download.writer.GetValue([]byte(termSpansKey))
		}
		return err
	}, func(err error) {
		download.isWriting = false
		if r.download != download {
			download.writer.Abort()
			return
		}
		if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrForeign) {
			// The stream is invalid, not this replica's disk.
			r.env.Logger().Warn("refused a snapshot", "ledger", r.config.Ledger, "from", download.peer.name, "error", err)
			r.abortDownload()
			r.sendSnapshotAck(download.peer, download.transferID, 0, snapshotFailed)
			return
		}
		checkError(err)
		if isLast {
			r.installSnapshot(download.peer, logPosition{term: position.Term, index: position.Index})
			return
		}
		wasFull := len(download.chunks) > maxBufferedChunkCount
		if download.chunks = slices.Delete(download.chunks, 0, len(chunks)); wasFull {
			r.sendSnapshotAck(download.peer, download.transferID, download.getAcknowledgedOffset(), snapshotContinues)
		}
		r.writeChunks()
	})
}

// installSnapshot replaces the state and the log, unless the log has the snapshot's entry. A log
// without that committed entry has nothing after it that can ever commit, so nothing is lost.
func (r *Replica) installSnapshot(peer *member, position logPosition) {
	download := r.download
	acknowledge := func() {
		r.installedSnapshotID = download.transferID
		r.sendSnapshotAck(peer, download.transferID, 0, snapshotFinished)
	}
	if position.index <= r.hardState.Commit || r.log.contains(position) {
		r.abortDownload()
		acknowledge()
		return
	}
	isAccepted := r.prefixCheck.leader == download.sender && r.prefixCheck.isAccepted
	mayHaveLostBlocks := r.comparison.isUnverified ||
		!isAccepted && !r.isIncludedInSnapshot(decodeTermSpans(download.encodedSpans))
	download.timer.stop()
	state := storage.HardState{Term: r.hardState.Term, Vote: r.hardState.Vote, Commit: position.index}
	r.download = nil
	r.suspend(func() {
		if mayHaveLostBlocks {
			r.config.Disk.Abandon()
		}
		checkError(download.writer.Install(state))
		r.counters.SnapshotsInstalled++
		r.openSession()
		r.prefixCheck = prefixCheck{leader: download.sender, isAccepted: true}
		r.startRaft(state.Term, state.Vote)
		acknowledge()
		r.notifyWatchers()
	})
}

func (r *Replica) abortDownload() {
	if r.download == nil {
		return
	}
	if r.download.timer.stop(); !r.download.isWriting {
		r.download.writer.Abort()
	}
	r.download = nil
}
