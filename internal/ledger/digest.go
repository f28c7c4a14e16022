package ledger

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	digestHistorySize = 1024
	disputeInterval   = time.Second
)

// heightDigest is the first 8 bytes of the machine's digest after the block at height.
type heightDigest struct{ height, digest uint64 }

func (a *appliedState) getHeightDigest() heightDigest {
	return heightDigest{height: a.height, digest: binary.LittleEndian.Uint64(a.digest[:])}
}

func (d heightDigest) append(frame []byte) []byte {
	return binary.LittleEndian.AppendUint64(wire.AppendUint(frame, d.height), d.digest)
}

func readHeightDigest(reader *wire.Reader) heightDigest {
	return heightDigest{height: reader.Uint(), digest: readUint64(reader)}
}

// digestHistory is a ring of this replica's recent digests.
type digestHistory struct {
	ring          []heightDigest
	nextDisputeAt time.Duration
}

func (h *digestHistory) add(added heightDigest) {
	if h.ring == nil {
		h.ring = make([]heightDigest, digestHistorySize)
	}
	h.ring[added.height%digestHistorySize] = added
}

func (h *digestHistory) find(height uint64) (heightDigest, bool) {
	found := h.ring[height%digestHistorySize]
	return found, found.height == height
}

// compareDigest asks all members for their digest if a peer's differs from this replica's.
func (r *Replica) compareDigest(reported heightDigest) {
	own, ok := r.digests.find(reported.height)
	if !ok || own == reported || r.env.Elapsed() < r.digests.nextDisputeAt {
		return
	}
	r.digests.nextDisputeAt = r.env.Elapsed() + disputeInterval
	r.env.Logger().Error("state digests differ", "ledger", r.config.Ledger, "height", own.height)
	for _, peer := range r.peers {
		r.sendDigest(peer, own, true)
	}
}

func (r *Replica) sendDigest(peer *member, own heightDigest, isQuestion bool) {
	r.env.Send(peer.name, wire.AppendBool(own.append(r.startPeerFrame(peer, frameDigest, 0)), isQuestion))
}

// receiveDigest stops the replica if a majority agrees on another digest than its own.
func (r *Replica) receiveDigest(peer *member, reader *wire.Reader) error {
	reported := readHeightDigest(reader)
	isQuestion := reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	own, ok := r.digests.find(reported.height)
	if !ok {
		return nil
	}
	if isQuestion {
		r.sendDigest(peer, own, false)
	}
	r.compareDigest(reported)
	peer.reportedDigest = reported
	agreeingCount := 0
	for _, other := range r.peers {
		if other.reportedDigest == reported {
			agreeingCount++
		}
	}
	// Until a leader has accepted its log, this replica may be of an abandoned history, which is set aside instead.
	if own != reported && agreeingCount >= r.majority && r.isLogAccepted() && !r.comparison.isUnverified {
		checkError(fmt.Errorf("the state digest at height %d differs from that of %d other members; "+
			"check that all run the same build, then move this replica's data directory away",
			own.height, agreeingCount))
	}
	return nil
}
