package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/fallowmere/hopgate/internal/wire"
)

// A digest covers its block and all earlier ones. So two replicas that agree at a height agree at every lower one, and
// two that differ at a height differ at every higher one. Every frame between members has its sender's last digest.
// digest_dispute.go handles a difference.

const digestHistorySize = 1024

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

// digestHistory has this replica's recent digests, and their comparison with those of each member, by its index.
type digestHistory struct {
	ring  []heightDigest
	peers []peerDigests
}

// peerDigests is the comparison with one incarnation of a peer.
type peerDigests struct {
	// pending, unless its height is 0, is compared when this replica reaches that height.
	pending heightDigest
	// agreedHeight is the highest height with equal digests, and differingHeight the first with different ones, or 0.
	agreedHeight, differingHeight uint64
	// answer is the peer's last answer to a question of this replica.
	answer heightDigest
}

func (h *digestHistory) find(height uint64) (heightDigest, bool) {
	found := h.ring[height%digestHistorySize]
	return found, found.height == height
}

// openDigests starts a session's comparisons from the stored state.
func (r *Replica) openDigests() {
	r.digests = digestHistory{ring: make([]heightDigest, digestHistorySize), peers: make([]peerDigests, len(r.members))}
	r.recordDigest()
	r.loadDispute()
}

// recordDigest adds the digest of the last applied block.
func (r *Replica) recordDigest() {
	own := r.applied.getHeightDigest()
	r.digests.ring[own.height%digestHistorySize] = own
	for _, peer := range r.peers {
		if pending := r.digests.peers[peer.index].pending; pending.height == own.height {
			r.receiveAppliedDigest(peer, pending)
		}
	}
}

// receiveAppliedDigest handles the digest in a frame's header. Of those that are ahead it keeps the lowest, so that a
// replica that is always behind a peer still compares with it.
func (r *Replica) receiveAppliedDigest(peer *member, reported heightDigest) {
	pending := &r.digests.peers[peer.index].pending
	if reported.height <= r.applied.height {
		*pending = heightDigest{}
		r.compareDigest(peer, reported)
	} else if pending.height == 0 || reported.height < pending.height {
		*pending = reported
	}
}

func (r *Replica) compareDigest(peer *member, reported heightDigest) {
	compared := &r.digests.peers[peer.index]
	switch own, isFound := r.digests.find(reported.height); {
	case !isFound || reported.height == 0:
	case own == reported:
		compared.agreedHeight = max(compared.agreedHeight, own.height)
		if own.height >= compared.differingHeight {
			compared.differingHeight = 0 // The peer has replaced its state.
		}
		r.resolveDispute()
	case compared.differingHeight == 0:
		compared.agreedHeight, compared.differingHeight = min(compared.agreedHeight, own.height-1), own.height
		r.env.Logger().Error("state digests differ", "ledger", r.config.Ledger, "peer", peer.name, "height", own.height)
		r.openDispute(own.height)
	}
}

func (r *Replica) sendDigest(peer *member, own heightDigest, isQuestion bool) {
	r.env.Send(peer.name, wire.AppendBool(own.append(r.startPeerFrame(peer, frameDigest, 0)), isQuestion))
}

// receiveDigest answers a question, and fails the process if a majority agrees on another digest than its own.
func (r *Replica) receiveDigest(peer *member, reader *wire.Reader) error {
	reported := readHeightDigest(reader)
	isQuestion := reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	r.compareDigest(peer, reported)
	own, isFound := r.digests.find(reported.height)
	if isQuestion {
		if !isFound {
			own = r.applied.getHeightDigest()
		}
		r.sendDigest(peer, own, false)
		return nil
	}
	r.digests.peers[peer.index].answer = reported
	agreeingCount := 0
	for _, other := range r.peers {
		if r.digests.peers[other.index].answer == reported {
			agreeingCount++
		}
	}
	if isFound && own != reported && agreeingCount >= r.majority && r.hasLedgerHistory() {
		checkError(fmt.Errorf("the state digest at height %d differs from that of %d other members; "+
			"check that all run the same build, then move this replica's data directory away",
			own.height, agreeingCount))
	}
	return nil
}

// hasLedgerHistory is false while this replica may be of an abandoned history. Its digests then differ because its
// blocks do, and the comparison of the logs sets its data aside.
func (r *Replica) hasLedgerHistory() bool { return r.isLogAccepted() && !r.comparison.isUnverified }
