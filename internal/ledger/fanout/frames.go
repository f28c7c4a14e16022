package fanout

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	maxMemberCount = ir.MaxSigners
	// maxHeadOverhead bounds the encoding of a head without its bytes.
	maxHeadOverhead = 8
)

// Sender is the part of actor.Environment that sends frames.
type Sender interface {
	SendParts(to string, head, tail []byte)
}

// head is the start of the leader's frame for receiver.
type head struct {
	receiver *group.Member
	data     []byte
}

// request is a group.FrameForwardRequest that is not sent yet: frames that have the same tail.
type request struct {
	forwarder *group.Member
	heads     []head
	tail      []byte
}

func isSameSlice(left, right []byte) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}

// QueueAppend takes an append for receiver, which is headData followed by tail, and reports whether it has a route.
// All appends take that route, also empty ones, so that they stay in order. Flush sends them.
func (t *Tree) QueueAppend(receiver *group.Member, headData, tail []byte) bool {
	forwarder := t.forwarders[receiver.Index]
	// The heads of a branch and one tail must fit into a frame.
	if forwarder == nil || t.plannedBranchSize*len(headData)+len(tail) > actor.MaxFrameSize-1<<10 {
		return false
	}
	added := head{receiver: receiver, data: headData}
	for index := len(t.requests) - 1; index >= 0; index-- {
		queued := &t.requests[index]
		if slices.ContainsFunc(queued.heads, func(other head) bool { return other.receiver == receiver }) {
			break
		}
		if queued.forwarder == forwarder && isSameSlice(queued.tail, tail) {
			queued.heads = append(queued.heads, added)
			return true
		}
	}
	t.requests = append(t.requests, request{forwarder: forwarder, heads: []head{added}, tail: tail})
	return true
}

// Flush sends the queued appends.
func (t *Tree) Flush(sender Sender, members *group.Group) {
	for _, queued := range t.requests {
		// The forwarder's own head is the last, so that its frame needs no copy.
		var own []byte
		others := slices.DeleteFunc(queued.heads, func(queuedHead head) bool {
			if queuedHead.receiver == queued.forwarder {
				own = queuedHead.data
			}
			return queuedHead.receiver == queued.forwarder
		})
		if len(others) == 0 {
			sender.SendParts(queued.forwarder.Name, own, queued.tail)
			continue
		}
		size := (len(others) + 1) * (len(others[0].data) + maxHeadOverhead)
		frame := wire.AppendUint(members.StartFrame(queued.forwarder, group.FrameForwardRequest, size), len(others))
		for _, other := range others {
			frame = wire.AppendBytes(wire.AppendUint(frame, other.receiver.Index), other.data)
		}
		sender.SendParts(queued.forwarder.Name, wire.AppendBytes(frame, own), queued.tail)
	}
	t.requests = nil
}

// ForwardAppends handles a group.FrameForwardRequest of leader. It returns the leader's frame for this member, or nil.
func ForwardAppends(sender Sender, members *group.Group, leader *group.Member, reader *wire.Reader) ([]byte, error) {
	heads := make([]head, reader.Bounded(uint64(len(members.Peers))))
	for index := range heads {
		heads[index] = head{receiver: readPeer(reader, members), data: reader.Blob()}
	}
	ownSize := reader.Count(1)
	own := reader.Rest()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	for _, forwarded := range heads {
		frame := members.StartFrame(forwarded.receiver, group.FrameForwardedAppend, len(forwarded.data))
		sender.SendParts(forwarded.receiver.Name, append(wire.AppendUint(frame, leader.Index), forwarded.data...), own[ownSize:])
	}
	if ownSize == 0 {
		return nil, nil
	}
	return own, nil
}

// ReadForwardedAppend decodes a group.FrameForwardedAppend into a frame and the leader that has made it.
func ReadForwardedAppend(members *group.Group, reader *wire.Reader) (leader *group.Member, frame []byte, err error) {
	leader, frame = readPeer(reader, members), reader.Rest()
	return leader, frame, reader.Finish()
}

func readPeer(reader *wire.Reader, members *group.Group) *group.Member {
	member := members.Members[reader.Bounded(uint64(len(members.Members)-1))]
	if member == members.Self {
		reader.Fail("member %d is the receiver of the frame, expected a peer", member.Index)
	}
	return member
}
