package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/wire"
)

const peerFrameVersion = 2

// header starts every frame between members.
type header struct {
	// receiverIncarnation is the sender's latest knowledge of the receiver.
	senderIncarnation, receiverIncarnation uint64
	clock                                  clock.Reading
	// isSignerRequested asks a follower to send its signature of each block's statement unasked.
	isSignerRequested bool
	applied           digest.Summary
}

func (r *Replica) appendHeader(frame []byte, peer *group.Member) []byte {
	frame = append(frame, peerFrameVersion)
	frame = binary.LittleEndian.AppendUint64(frame, r.group.Self.Incarnation)
	frame = binary.LittleEndian.AppendUint64(frame, peer.Incarnation)
	frame = r.clock.NewReading(peer, r.hasCheckedTime()).Append(frame)
	frame = wire.AppendBool(frame, r.isSignerRequested(peer))
	return digest.Summarize(&r.applied).Append(frame)
}

func readHeader(reader *wire.Reader) header {
	reader.Version(peerFrameVersion)
	return header{
		senderIncarnation: group.ReadUint64(reader), receiverIncarnation: group.ReadUint64(reader), clock: clock.ReadReading(reader),
		isSignerRequested: reader.Bool(), applied: digest.ReadSummary(reader),
	}
}

func (r *Replica) receivePeerFrame(peer *group.Member, frame []byte) error {
	reader := wire.NewReader(frame)
	kind := reader.Byte()
	received := readHeader(reader)
	if reader.Err() != nil || r.machine == nil {
		return reader.Err()
	}
	isForThisIncarnation := received.receiverIncarnation == r.group.Self.Incarnation
	if r.recovery.GetMemberLoss(peer.Name) != recovery.MemberPresent {
		r.recovery.ReceiveExcludedFrame(peer, received.senderIncarnation, kind, reader, isForThisIncarnation)
		return nil
	}
	if peer.Incarnation != received.senderIncarnation {
		if !group.IsCompatibleIncarnation(received.senderIncarnation) {
			return errors.New("the sender runs a release before 635ed7f")
		}
		r.handleNewIncarnation(peer, received.senderIncarnation)
		r.node.StartFollowerConfirmation(peer)
		r.digests.ResetPeer(peer)
		r.clock.SendUnsynchronizedClock(peer)
	}
	r.digests.ReceiveAppliedDigest(peer, received.applied)
	peer.AppliedHeight = received.applied.Height
	now := r.env.Elapsed()
	r.clock.AddReading(peer, received.clock, isForThisIncarnation, now)
	r.loads.AddRoundTrip(peer, now-r.clock.GetMinSentAt(peer), now)

	isHandled, err := r.recovery.ReceiveFrame(peer, kind, reader, isForThisIncarnation)
	switch {
	case isHandled:
	case kind == group.FrameLogAnswer && !isForThisIncarnation:
		// An answer to an earlier incarnation proves nothing about this one.
	case kind == group.FrameRaft:
		err = r.receiveRaftMessage(peer, reader, isForThisIncarnation)
	case kind == group.FrameForwardRequest || kind == group.FrameForwardedAppend:
		err = r.receiveForwardingFrame(peer, kind, reader)
	case kind == group.FrameUnsynchronized:
		r.clock.RecordUnsynchronizedClock(peer)
		err = reader.Finish()
	case kind == group.FrameFromAgent:
		err = r.receiveFromAgent(peer, reader)
	case kind == group.FrameToAgent:
		err = r.router.ForwardReply(peer, reader)
	case !r.node.IsJoined():
	case kind == group.FrameSignRequest:
		err = r.certifier.ReceiveSignRequest(peer, reader, r.recovery.IsCurrent())
	case kind == group.FrameSignature:
		err = r.certifier.ReceiveSignature(peer, reader)
	case kind == group.FrameSnapshotChunk:
		err = r.receiveSnapshotChunk(peer, reader)
	case kind == group.FrameSnapshotAck:
		err = r.uploader.ReceiveSnapshotAck(peer, reader)
	case kind == group.FrameLogQuery:
		err = r.matcher.ReceiveLogQuery(peer, reader)
	case kind == group.FrameLogAnswer:
		err = r.matcher.ReceiveLogAnswer(peer, reader)
	case kind == group.FrameCatchUp:
		err = r.uploader.ReceiveCatchUp(reader, peer == r.node.GetLeader())
	case kind == group.FrameLoadQuery:
		err = r.balancer.ReceiveQuery(peer, reader, r.isServing() && !r.config.isDrained(), r.isServing() && r.machine.HasRulesV5())
	case kind == group.FrameLoadReport:
		err = r.loads.ReceiveReport(peer, reader, now)
	case kind == group.FrameRoster:
		err = r.receiveRoster(peer, reader)
	case kind == group.FrameRunning:
		r.uptime.ReceiveRunning(peer)
		err = reader.Finish()
	case kind == group.FrameProvenIndex:
		err = r.proof.ReceiveProvenIndex(peer, reader)
	case kind == group.FrameReceiving:
		err = r.receiveProgress(peer, reader)
	case kind == group.FrameDigest:
		err = r.digests.ReceiveDigest(peer, reader)
	default:
		err = fmt.Errorf("unknown frame kind %d", kind)
	}
	if err == nil && r.node.IsJoined() {
		r.updateQuorumClock()
		if peer == r.node.GetLeader() {
			r.certifier.SetSignerRequested(received.isSignerRequested)
		}
	}
	return err
}

// handleNewIncarnation forgets what peer acknowledged, because its disk may have lost it.
func (r *Replica) handleNewIncarnation(peer *group.Member, incarnation uint64) {
	isRestart := peer.Incarnation != 0
	r.clock.ChangeIncarnation(peer, incarnation)
	peer.Incarnation = incarnation
	if !isRestart {
		return
	}
	r.handlePeerLoss(peer)
	r.indicesBeforeRestart[peer.Index] = 0
	r.recovery.HandleRestart(peer)
	if r.node.IsJoined() && r.node.IsLeader() {
		r.indicesBeforeRestart[peer.Index], _ = r.node.GetMatch(peer)
		r.uploader.DiscardUpload(peer)
		r.uptime.ForgetReport(peer)
		r.node.ForgetFollower(peer)
	}
}

// handlePeerLoss reacts to a hint that peer's process has ended.
func (r *Replica) handlePeerLoss(peer *group.Member) {
	if !r.node.IsJoined() {
		return
	}
	r.certifier.DropSigner(peer)
	switch r.node.GetLeader() {
	case r.group.Self:
		r.node.ReportUnreachable(peer)
	case peer:
		r.election.StartFastElection()
	}
}
