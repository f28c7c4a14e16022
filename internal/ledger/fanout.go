package ledger

import (
	"cmp"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/balance"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A leader with much traffic sends its entries to some followers only, the forwarders, which copy them to the others.
// Only the route changes: each follower gets the append that Raft made for it, with the leader's header, and answers
// the leader directly. A forwarder that fails is a network that loses appends. journal/replication-fanout.md has the
// measurements.

const (
	// Forwarding starts at forwardingRateFactor times Config.BusyLogRate, and ends at half of that.
	forwardingRateFactor = 4
	// A follower that stalls for maxRouteStallTickCount ticks is in no group for directRoutePeriod.
	maxRouteStallTickCount = 3
	directRoutePeriod      = 10 * time.Second
)

// entryRange identifies the entries of an append: the leader of a term has one log.
type entryRange struct{ term, previousIndex, count uint64 }

func getEntryRange(message *pb.Message) entryRange {
	return entryRange{
		term: message.GetTerm(), previousIndex: message.GetIndex(), count: uint64(len(message.GetEntries())),
	}
}

// appendRoute is how a leader's appends reach one follower.
type appendRoute struct {
	// forwarder is nil for the direct route.
	forwarder   *member
	directUntil time.Duration
	// The follower has been at match, and behind the leader's log, for stalledTickCount ticks.
	match            uint64
	stalledTickCount int
	// lastRange has the entries that the follower has last got directly.
	lastRange entryRange
}

// fanout is the state of forwarding.
type fanout struct {
	// groupedMembers is the bitmap of the followers for which a leader has planned the routes.
	groupedMembers uint32
	forwarders     uint32
	// lastRange and lastEntries are a follower's last append with entries.
	lastRange   entryRange
	lastEntries []*pb.Entry
}

// recordProgress runs at each heartbeat tick. Slow progress is no stall: it may be the leader's own network
// interface that is saturated, which direct routes would make worse.
func (route *appendRoute) recordProgress(match, lastIndex uint64, now time.Duration) {
	if route.stalledTickCount++; match != route.match || match >= lastIndex {
		route.match, route.stalledTickCount = match, 0
	}
	if route.stalledTickCount >= maxRouteStallTickCount {
		route.directUntil = now + directRoutePeriod
	}
}

// planRoutes runs at each heartbeat tick. Routes change only with the set of followers that make progress, or when a
// forwarder's network is slow, because a change reorders appends.
func (r *Replica) planRoutes() {
	now, minRate := r.env.Elapsed(), forwardingRateFactor*r.config.BusyLogRate
	if r.fanout.groupedMembers != 0 {
		minRate /= 2
	}
	var grouped []*member
	var groupedMembers, slowMembers uint32
	for _, peer := range r.peers {
		isRemote := peer.report.Machine != r.self.report.Machine
		if r.consensus.logRate.rate >= minRate && isRemote && now >= peer.follower.route.directUntil {
			grouped, groupedMembers = append(grouped, peer), groupedMembers|1<<peer.index
		}
		if delay, _ := peer.roundTrip.GetDelay(now); balance.IsSlowRoundTrip(delay, r.self.report.NetworkDelay) {
			slowMembers |= 1 << peer.index
		}
	}
	if groupedMembers != r.fanout.groupedMembers || slowMembers&r.fanout.forwarders != 0 {
		r.fanout.groupedMembers = groupedMembers
		r.assignForwarders(grouped, slowMembers)
	}
}

// assignForwarders divides grouped into groups with one forwarder each. A group is so small that the other members
// are a majority, so that one failure delays no commit.
func (r *Replica) assignForwarders(grouped []*member, slowMembers uint32) {
	compareBits := func(bitmap uint32, left, right *member) int {
		return cmp.Compare(bitmap>>left.index&1, bitmap>>right.index&1)
	}
	slices.SortStableFunc(grouped, func(left, right *member) int {
		return cmp.Or(compareBits(slowMembers, left, right), compareBits(r.fanout.forwarders, right, left),
			cmp.Compare(right.report.Idle, left.report.Idle))
	})
	r.fanout.forwarders = 0
	for _, peer := range r.peers {
		peer.follower.route.forwarder = nil
	}
	groupSize := max(len(r.members)-r.majority, 1)
	groupCount := (len(grouped) + groupSize - 1) / groupSize
	for index, peer := range grouped[groupCount:] {
		peer.follower.route.forwarder = grouped[index%groupCount]
		r.fanout.forwarders |= 1 << peer.follower.route.forwarder.index
	}
}

// getForwarder returns the member through which message goes, or nil. Empty appends take the same route as the
// others, which they must not overtake.
func (r *Replica) getForwarder(message *pb.Message) *member {
	if message.GetType() != pb.MsgApp || message.GetTo() == placeholderID {
		return nil
	}
	return r.members[message.GetTo()-1].follower.route.forwarder
}

// sendThroughForwarder leaves the entries out if forwarder has just got the same ones.
func (r *Replica) sendThroughForwarder(forwarder, receiver *member, message *pb.Message) {
	shared, entries := getEntryRange(message), message.GetEntries()
	if shared == forwarder.follower.route.lastRange {
		entries = nil
	} else {
		shared = entryRange{}
	}
	head := appendRaftHead(r.startPeerFrame(receiver, frameRaft, 0), message)
	frame := r.startPeerFrame(forwarder, frameForwardAppend, len(head)+getEncodedEntriesSize(entries))
	for _, value := range [...]uint64{uint64(receiver.index), shared.term, shared.previousIndex, shared.count} {
		frame = wire.AppendUint(frame, value)
	}
	r.env.Send(forwarder.name, appendRaftEntries(append(frame, head...), entries))
}

// readPeer reads the index of another member.
func (r *Replica) readPeer(reader *wire.Reader) *member {
	peer := r.members[reader.Bounded(uint64(len(r.members)-1))]
	if peer == r.self {
		reader.Fail("member index %d is not that of a peer", peer.index)
	}
	return peer
}

// forwardAppend drops an append whose shared entries this replica has missed.
func (r *Replica) forwardAppend(leader *member, reader *wire.Reader) error {
	receiver := r.readPeer(reader)
	shared, inner := entryRange{term: reader.Uint(), previousIndex: reader.Uint(), count: reader.Uint()}, reader.Rest()
	if err := reader.Finish(); err != nil || shared.count > 0 && shared != r.fanout.lastRange {
		return err
	}
	entries := r.fanout.lastEntries[:shared.count]
	frame := r.startPeerFrame(receiver, frameForwardedAppend, len(inner)+getEncodedEntriesSize(entries))
	r.env.Send(receiver.name, appendRaftEntries(append(wire.AppendUint(frame, leader.index), inner...), entries))
	return nil
}

// receiveForwardedAppend drops the frame of another incarnation than the known one, which may be older. It also
// drops a frame for an earlier incarnation of this replica: it has no valid echo, and its age has no bound.
func (r *Replica) receiveForwardedAppend(reader *wire.Reader) error {
	leader, inner := r.readPeer(reader), reader.Rest()
	head := wire.NewReader(inner)
	if head.Byte() != frameRaft {
		head.Fail("the forwarded frame is not a Raft message")
	}
	head.Version(peerFrameVersion)
	senderIncarnation, receiverIncarnation := readUint64(head), readUint64(head)
	isCurrent := senderIncarnation == leader.incarnation && receiverIncarnation == r.self.incarnation
	if err := errors.Join(reader.Finish(), head.Err()); err != nil || !isCurrent {
		return err
	}
	return r.receivePeerFrame(leader, inner)
}
