package ledger

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const peerFrameVersion = 2

// Kinds of the frames between members: their first byte.
const (
	frameRaft byte = 1 + iota
	framePoll
	framePollReply
	frameFence
	frameSignRequest
	frameSignature
	frameSnapshotChunk
	frameSnapshotAck
	frameDigest
	frameFromAgent
	frameToAgent
	// frameLostData precedes a poll's answer while the sender's disk reports HasLostData.
	frameLostData
	frameLogQuery
	frameLogAnswer
	// frameReceiving tells a leader that a part of one of its frames has arrived.
	frameReceiving
	// frameRestore tells a current member the first term of the incarnation that a restarted majority starts.
	frameRestore
	// frameKnownRestore precedes a poll's answer while the sender knows of a restore that it has not applied.
	frameKnownRestore
	// frameRunning tells a leader that its sender has run since a leader served.
	frameRunning
	// frameProvenIndex tells a follower that catches up the leader's proven index.
	frameProvenIndex
	// frameExtendedLogQuery is a frameLogQuery followed by the time of the last block.
	frameExtendedLogQuery
	// frameExtendedPollReply is a framePollReply followed by the durable index, if that is not the last one.
	frameExtendedPollReply
	// frameExtendedLostData is a frameLostData followed by the disk's GetResetTerm, if that is not 0.
	frameExtendedLostData
	// frameCopyPollReply is the frameExtendedPollReply of a disk that reports IsCopy.
	frameCopyPollReply
	// frameUnsynchronized says that the sender has Config.AwaitsClockSync.
	frameUnsynchronized
	// frameOriginalsPresent tells a member with an unverified term that the sender's poll has found enough originals.
	frameOriginalsPresent
	// frameRoster has the names of a leader's subscribers.
	frameRoster
	// frameCatchUp has a catchUpReport.
	frameCatchUp
	// frameLoadQuery has the flags of a request for a frameLoadReport, which has a balance.Report.
	frameLoadQuery
	frameLoadReport
)

// member is a replica's view of a member of its ledger.
type member struct {
	name  string
	index int
	// incarnation identifies one start of the member's process. It is 0 until the first frame.
	incarnation uint64
	// servingIncarnation is what incarnation was when a leader was last known to serve.
	servingIncarnation uint64
	clock              memberClock
	// previousClock is kept for a late frame of previousIncarnation, which alone would bound the time only by its delay.
	previousIncarnation uint64
	previousClock       memberClock
	// unsynchronizedUntil is the monotonic time until which the member's last frameUnsynchronized counts.
	unsynchronizedUntil time.Duration
	// appliedHeight is the height in the member's last frame.
	appliedHeight uint64
	// indexBeforeRestart is the member's entry of DiskStatus.AcknowledgedIndices, or 0.
	indexBeforeRestart uint64
	// hasLostData is set from a frameLostData until the member restarts or answers that it is current.
	hasLostData bool
	// resetTerm is the term in that frame, or 0.
	resetTerm uint64
	// restoreTerm is the first term of the ledger's incarnation in the member's last frameKnownRestore, or 0.
	restoreTerm uint64
	// verifiedKey is the validator key under which a signature of the member was last verified.
	verifiedKey ir.PublicKey
	follower    followerState
	catchUp     catchUp
	load        memberLoad
}

// followerState is what a leader tracks per follower during one term.
type followerState struct {
	sentAt          time.Duration
	sentCommit      uint64
	silentTickCount int
	hasResponded    bool
	// sentFirstIndex is the first entry of the last append that had any.
	sentFirstIndex uint64
	// unansweredSince is the monotonic time of the first append or snapshot after the last append response, or 0.
	unansweredSince time.Duration
	// retransmissionTick is the election.tickCount at which Raft last got a heartbeat response.
	retransmissionTick uint64
	// confirmedAt is a monotonic time at which the follower had not voted in a later term, or 0.
	confirmedAt time.Duration
	// isUnconfirmed is set from the monotonic time startSeenAt, at which the follower's incarnation was first seen,
	// until confirmFollower succeeds.
	isUnconfirmed bool
	startSeenAt   time.Duration
	// hasReportedRunning is set by a frameRunning.
	hasReportedRunning bool
	// fenceIndex is the first entry created after the follower asked to recover, or 0.
	fenceIndex   uint64
	isFenceAsked bool
	upload       *snapshotUpload
}

func (m *member) getRaftID() uint64 { return uint64(m.index) + 1 }

func (r *Replica) findPeer(name string) *member {
	for _, peer := range r.peers {
		if peer.name == name {
			return peer
		}
	}
	return nil
}

// header starts every frame between members.
type header struct {
	// receiverIncarnation is the sender's latest knowledge of the receiver.
	senderIncarnation, receiverIncarnation uint64
	clock                                  clockReading
	// isSignerRequested asks a follower to send its signature of each block's statement unasked.
	isSignerRequested bool
	applied           heightDigest
}

// maxHeaderSize bounds the encoding of a header and of the fixed fields of any frame.
const maxHeaderSize = 299

// startPeerFrame returns a frame for peer with its header and room for payloadSize more bytes.
func (r *Replica) startPeerFrame(peer *member, kind byte, payloadSize int) []byte {
	frame := append(make([]byte, 0, maxHeaderSize+payloadSize), kind, peerFrameVersion)
	frame = binary.LittleEndian.AppendUint64(frame, r.self.incarnation)
	frame = binary.LittleEndian.AppendUint64(frame, peer.incarnation)
	frame = r.readClock(peer).append(frame)
	frame = wire.AppendBool(frame, r.isSignerRequested(peer))
	return r.applied.getHeightDigest().append(frame)
}

func readUint64(reader *wire.Reader) uint64 {
	var value [8]byte
	copy(value[:], reader.Fixed(len(value)))
	return binary.LittleEndian.Uint64(value[:])
}

func readHeader(reader *wire.Reader) header {
	reader.Version(peerFrameVersion)
	return header{
		senderIncarnation: readUint64(reader), receiverIncarnation: readUint64(reader), clock: readClockReading(reader),
		isSignerRequested: reader.Bool(), applied: readHeightDigest(reader),
	}
}

func (r *Replica) receivePeerFrame(peer *member, frame []byte) error {
	reader := wire.NewReader(frame)
	kind := reader.Byte()
	received := readHeader(reader)
	if reader.Err() != nil || r.machine == nil || r.getMemberLoss(peer.name) != MemberPresent {
		return reader.Err()
	}
	if peer.incarnation != received.senderIncarnation {
		r.handleNewIncarnation(peer, received.senderIncarnation)
		r.startFollowerConfirmation(peer)
		r.digests.peers[peer.index] = peerDigests{}
		r.sendUnsynchronizedClock(peer)
	}
	r.receiveAppliedDigest(peer, received.applied)
	peer.appliedHeight = received.applied.height
	isForThisIncarnation := received.receiverIncarnation == r.self.incarnation
	now := r.env.Elapsed()
	if suspendedTime := peer.clock.getSuspendedTime(received.clock, now); suspendedTime > 0 {
		r.clock.limit.allowStep(suspendedTime, now)
	}
	peer.clock.addReading(received.clock, isForThisIncarnation, now)
	peer.load.roundTrip.AddSample(now-peer.clock.minSentAt, now)

	var err error
	isPollReply := kind == framePollReply || kind == frameExtendedPollReply || kind == frameCopyPollReply
	switch {
	case kind == framePoll:
		err = r.receivePoll(peer, reader)
	case kind == frameRaft:
		err = r.receiveRaftMessage(peer, reader, isForThisIncarnation)
	case (isPollReply || kind == frameFence || kind == frameLogAnswer) && !isForThisIncarnation:
		// An answer to an earlier incarnation proves nothing about this one.
	case isPollReply:
		err = r.receivePollReply(peer, kind, reader)
	case kind == frameFence:
		err = r.receiveFence(reader)
	case kind == frameKnownRestore:
		peer.restoreTerm = reader.Bounded(maxLogValue)
		err = reader.Finish()
	case kind == frameLostData:
		peer.hasLostData, peer.resetTerm, err = true, 0, reader.Finish()
	case kind == frameExtendedLostData:
		peer.hasLostData, peer.resetTerm = true, reader.Bounded(maxLogValue)
		err = reader.Finish()
	case kind == frameUnsynchronized:
		r.recordUnsynchronizedClock(peer)
		err = reader.Finish()
	case kind == frameFromAgent || kind == frameToAgent:
		err = r.receiveAgentFrame(peer, kind, reader)
	case r.node == nil:
	case kind == frameSignRequest:
		err = r.receiveSignRequest(peer, reader)
	case kind == frameSignature:
		err = r.receiveSignature(peer, reader)
	case kind == frameSnapshotChunk:
		err = r.receiveSnapshotChunk(peer, reader)
	case kind == frameSnapshotAck:
		err = r.receiveSnapshotAck(peer, reader)
	case kind == frameLogQuery || kind == frameExtendedLogQuery:
		err = r.receiveLogQuery(peer, kind, reader)
	case kind == frameLogAnswer:
		err = r.receiveLogAnswer(peer, reader)
	case kind == frameRestore:
		err = r.receiveRestore(reader)
	case kind == frameOriginalsPresent:
		err = r.receiveOriginalsPresent(reader)
	case kind == frameCatchUp:
		err = r.receiveCatchUp(peer, reader)
	case kind == frameLoadQuery:
		err = r.balancer.receiveQuery(r, peer, reader)
	case kind == frameLoadReport:
		err = peer.load.receiveReport(reader, now)
	case kind == frameRoster:
		err = r.receiveRoster(peer, reader)
	case kind == frameRunning:
		peer.servingIncarnation, err = peer.incarnation, reader.Finish()
		peer.follower.hasReportedRunning = r.leader == r.self
	case kind == frameProvenIndex:
		err = r.receiveProvenIndex(peer, reader)
	case kind == frameReceiving:
		err = r.receiveProgress(peer, reader)
	case kind == frameDigest:
		err = r.receiveDigest(peer, reader)
	default:
		err = fmt.Errorf("unknown frame kind %d", kind)
	}
	if err == nil && r.node != nil {
		r.updateQuorumClock()
		if peer == r.leader {
			r.certifier.isSignerRequested = received.isSignerRequested
		}
	}
	return err
}

// handleNewIncarnation forgets what peer acknowledged, because its disk may have lost it.
func (r *Replica) handleNewIncarnation(peer *member, incarnation uint64) {
	isRestart := peer.incarnation != 0
	var clock memberClock
	if incarnation == peer.previousIncarnation {
		clock = peer.previousClock
	}
	clock.wall = peer.clock.wall
	peer.previousIncarnation, peer.previousClock = peer.incarnation, peer.clock
	peer.incarnation, peer.clock = incarnation, clock
	if !isRestart {
		return
	}
	r.handlePeerLoss(peer)
	peer.indexBeforeRestart, peer.hasLostData = 0, false
	if r.node != nil && r.leader == r.self {
		peer.indexBeforeRestart = r.node.Status().Progress[peer.getRaftID()].Match
		r.discardUpload(peer)
		peer.follower = followerState{silentTickCount: peer.follower.silentTickCount}
		r.resetProgress(peer)
	}
}

// handlePeerLoss reacts to a hint that peer's process has ended.
func (r *Replica) handlePeerLoss(peer *member) {
	if r.node == nil {
		return
	}
	r.certifier.preferredSigners &^= 1 << peer.index
	switch r.leader {
	case r.self:
		r.node.ReportUnreachable(peer.getRaftID())
	case peer:
		r.startFastElection()
	}
}
