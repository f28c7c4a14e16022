package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	// maxEntryOverhead bounds the encoding of an entry without its data.
	maxEntryOverhead = 16
	// heartbeatContextSize is the size of the counter with which Raft confirms reads.
	heartbeatContextSize = 8
)

// getRaftHeadSize bounds the variable part of what appendRaftMessage appends.
func getRaftHeadSize(message *pb.Message) int {
	entries := message.GetEntries()
	return len(message.GetContext()) + maxEntryOverhead*len(entries) + raftlog.GetDataSize(entries[:max(len(entries)-1, 0)])
}

// appendRaftMessage omits the sender and the receiver, which the transport authenticates, and the
// entries' indices, which follow from the message's. The encoding is head followed by tail, which is the last entry's
// data itself, so that the appends to all followers share it.
func appendRaftMessage(frame []byte, message *pb.Message) (head, tail []byte) {
	frame = wire.AppendBool(append(frame, byte(message.GetType())), message.GetReject())
	for _, value := range [...]uint64{message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint()} {
		frame = wire.AppendUint(frame, value)
	}
	frame = wire.AppendUint(wire.AppendBytes(frame, message.GetContext()), len(message.GetEntries()))
	for _, entry := range message.GetEntries() {
		frame = wire.AppendUint(wire.AppendUint(append(frame, tail...), entry.GetTerm()), len(entry.GetData()))
		tail = entry.GetData()
	}
	return frame, tail
}

// decodedMessage holds a message and the targets of its pointers in one allocation.
type decodedMessage struct {
	message                                            pb.Message
	messageType                                        pb.MessageType
	reject                                             bool
	from, to, term, logTerm, index, commit, rejectHint uint64
}

// DecodeRaftMessage accepts only the messages that members send. Entries alias the frame.
func DecodeRaftMessage(reader *wire.Reader, from, to uint64) (*pb.Message, error) {
	d := &decodedMessage{from: from, to: to, messageType: pb.MessageType(reader.Byte()), reject: reader.Bool()}
	for _, value := range [...]*uint64{&d.term, &d.logTerm, &d.index, &d.commit, &d.rejectHint} {
		*value = reader.Bounded(raftlog.MaxValue)
	}
	m := &d.message
	m.Type = &d.messageType
	m.Reject = &d.reject
	m.From = &d.from
	m.To = &d.to
	m.Term = &d.term
	m.LogTerm = &d.logTerm
	m.Index = &d.index
	m.Commit = &d.commit
	m.RejectHint = &d.rejectHint
	m.Context = reader.Blob()
	previousTerm := d.logTerm
	for offset := range uint64(reader.Count(2)) {
		term, data := reader.Bounded(d.term), reader.Blob()
		if d.messageType == pb.MsgApp && (term == 0 || term < previousTerm) {
			reader.Fail("entry of term %d after term %d", term, previousTerm)
		}
		if reader.Err() != nil {
			break
		}
		previousTerm = term
		m.Entries = append(m.Entries, raftlog.NewEntry(d.index+1+offset, term, data))
	}
	if !hasValidShape(m) {
		reader.Fail("invalid Raft message of type %s", d.messageType)
	}
	return m, reader.Finish()
}

func hasValidShape(message *pb.Message) bool {
	if (message.GetTerm() == 0) != (message.GetType() == pb.MsgReadIndex) {
		return false
	}
	entryCount := len(message.GetEntries())
	switch message.GetType() {
	case pb.MsgApp:
		for _, entry := range message.GetEntries() {
			if raftlog.CheckEntry(entry.GetData()) != nil {
				return false
			}
		}
		return message.GetIndex() == 0 || message.GetLogTerm() != 0
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return entryCount == 0 && (len(message.GetContext()) == 0 || len(message.GetContext()) == heartbeatContextSize)
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		return entryCount == 1 && len(message.GetEntries()[0].GetData()) == reads.ContextSize
	case pb.MsgAppResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return entryCount == 0
	}
	return false
}
