package ledger

import (
	"errors"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

type snapshotDownload struct {
	transferID uint64
	sender     leaderIdentity
	writer     storage.SnapshotWriter
	// offset is the number of bytes written.
	offset    uint64
	isWriting bool
	// timer ends a download that its leader has given up.
	timer deadline
	// encodedSpans is the value of termSpansKey in the sealed snapshot.
	encodedSpans []byte
}

// downloadTimeout is twice the time after which a leader ends a silent upload.
const downloadTimeout = 2 * maxUploadSilentTickCount * heartbeatInterval

func (r *Replica) receiveSnapshotChunk(peer *member, reader *wire.Reader) error {
	chunk := snapshotChunk{transferID: reader.Uint(), offset: reader.Uint(), isLast: reader.Bool(), data: reader.Rest()}
	if err := reader.Finish(); err != nil || peer != r.election.termLeader {
		return err
	}
	r.recordLeaderContact()
	if chunk.transferID == r.installedSnapshotID {
		r.sendSnapshotAck(peer, chunk.transferID, 0, snapshotFinished)
		return nil
	}
	if r.download == nil || r.download.transferID != chunk.transferID {
		if chunk.offset != 0 {
			r.sendSnapshotAck(peer, chunk.transferID, 0, snapshotFailed)
			return nil
		}
		if r.download != nil && r.download.isWriting {
			// The leader repeats the chunk with backoff. After snapshotFailed, it would start another upload at once.
			r.sendSnapshotAck(peer, chunk.transferID, 0, snapshotContinues)
			return nil
		}
		r.abortDownload()
		writer, err := r.config.Disk.ReceiveSnapshot()
		checkError(err)
		r.download = &snapshotDownload{
			transferID: chunk.transferID, sender: leaderIdentity{r.hardState.Term, peer.incarnation}, writer: writer,
		}
	}
	r.setDeadline(&r.download.timer, r.env.Elapsed()+downloadTimeout, (*Replica).abortDownload)
	if download := r.download; download.isWriting || chunk.offset != download.offset {
		r.sendSnapshotAck(peer, chunk.transferID, download.offset, snapshotContinues)
	} else {
		r.writeChunk(peer, chunk)
	}
	return nil
}

func (r *Replica) sendSnapshotAck(peer *member, transferID, offset uint64, result byte) {
	frame := wire.AppendUint(wire.AppendUint(r.startPeerFrame(peer, frameSnapshotAck, 0), transferID), offset)
	r.env.Send(peer.name, append(frame, result))
}

func (r *Replica) writeChunk(peer *member, chunk snapshotChunk) {
	download := r.download
	download.isWriting = true
	var position storage.Position
	r.offloadDiskJob(func() error {
		_, err := download.writer.Write(chunk.data)
		if err == nil && chunk.isLast {
			position, err = download.writer.Seal()
		}
		if err == nil && chunk.isLast {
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
			r.env.Logger().Warn("refused a snapshot", "ledger", r.config.Ledger, "from", peer.name, "error", err)
			r.abortDownload()
			r.sendSnapshotAck(peer, chunk.transferID, 0, snapshotFailed)
			return
		}
		checkError(err)
		download.offset += uint64(len(chunk.data))
		if chunk.isLast {
			r.installSnapshot(peer, logPosition{term: position.Term, index: position.Index})
		} else {
			r.sendSnapshotAck(peer, chunk.transferID, download.offset, snapshotContinues)
		}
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
