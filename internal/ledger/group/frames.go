package group

import (
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Kinds of the frames between members: their first byte.
const (
	FrameRaft byte = 1 + iota
	FramePoll
	FramePollReply
	FrameFence
	FrameSignRequest
	FrameSignature
	FrameSnapshotChunk
	FrameSnapshotAck
	FrameDigest
	FrameFromAgent
	FrameToAgent
	// FrameLostData precedes a poll's answer while the sender's disk reports HasLostData.
	FrameLostData
	// FrameProvenPosition precedes the poll's answer of a member that does not serve, and describes its service blocks.
	FrameProvenPosition
	FrameLogAnswer
	// FrameReceiving tells a leader that a part of one of its frames has arrived.
	FrameReceiving
	// FrameRestore tells a current member the first term of the incarnation that a restarted majority starts.
	FrameRestore
	// FrameKnownRestore precedes a poll's answer while the sender knows of a restore that it has not applied.
	FrameKnownRestore
	// FrameRunning tells a leader that its sender has run since a leader served.
	FrameRunning
	// FrameProvenIndex tells a follower that catches up the leader's proven index.
	FrameProvenIndex
	// FrameLogQuery asks a leader to compare a follower's log with its own.
	FrameLogQuery
	// FrameExtendedPollReply is a FramePollReply followed by the durable index, if that is not the last one.
	FrameExtendedPollReply
	// FrameExtendedLostData is a FrameLostData followed by the disk's GetResetTerm, if that is not 0.
	FrameExtendedLostData
	// FrameCopyPollReply is the FrameExtendedPollReply of a disk that reports IsCopy.
	FrameCopyPollReply
	// FrameUnsynchronized says that the sender awaits a time service.
	FrameUnsynchronized
	// FrameOriginalsPresent tells a member with an unverified term that the sender's poll has found enough originals.
	FrameOriginalsPresent
	// FrameRoster has the names of a leader's subscribers.
	FrameRoster
	// FrameCatchUp is a leader's announcement about a follower that needs a snapshot.
	FrameCatchUp
	// FrameLoadQuery has the flags of a request for a FrameLoadReport, which has a balance.Report.
	FrameLoadQuery
	FrameLoadReport
	// FrameForwardRequest has a leader's appends for several followers, and FrameForwardedAppend one of them.
	FrameForwardRequest
	FrameForwardedAppend
)

// maxHeaderSize bounds the encoding of a header and of the fixed fields of any frame.
const maxHeaderSize = 299

// StartFrame returns a frame for peer with its header and room for payloadSize more bytes.
func (g *Group) StartFrame(peer *Member, kind byte, payloadSize int) []byte {
	return g.appendHeader(append(make([]byte, 0, maxHeaderSize+payloadSize), kind), peer)
}

// ReadUint64 decodes a value of fixed size.
func ReadUint64(reader *wire.Reader) uint64 {
	var value [8]byte
	copy(value[:], reader.Fixed(len(value)))
	return binary.LittleEndian.Uint64(value[:])
}
