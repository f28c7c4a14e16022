package consensus

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/internal/wire"
)

// These tests pin the uses of etcd's Raft that its documentation does not promise. Run them on each update of it.

// testNode is the first member of a group of three. The test plays the other two.
type testNode struct {
	*Node
	actor.Environment
	t *testing.T
	// sent has the messages to the peers, and finishedJobs the callbacks of the offloaded jobs.
	sent         []*pb.Message
	finishedJobs []func()
	readIndices  []uint64
	readCount    int
}

func (*testNode) Elapsed() time.Duration { return time.Second }
func (*testNode) Logger() *slog.Logger   { return slog.New(slog.DiscardHandler) }

func (n *testNode) Offload(work, done func()) {
	work()
	n.finishedJobs = append(n.finishedJobs, done)
}

func (n *testNode) SendParts(to string, head, tail []byte) {
	message, err := DecodeRaftMessage(wire.NewReader(slices.Concat(head[1:], tail)), 1, n.group.FindPeer(to).GetRaftID())
	if err != nil {
		n.t.Fatal(err)
	}
	n.sent = append(n.sent, message)
}

// countingDisk counts the reads of its log.
type countingDisk struct {
	storage.Disk
	readCount *int
}

type countingLog struct {
	storage.Log
	readCount *int
}

func (d countingDisk) Log() storage.Log { return countingLog{d.Disk.Log(), d.readCount} }

func (l countingLog) Read(low, high, maxBytes uint64) ([]storage.Entry, error) {
	*l.readCount++
	return l.Log.Read(low, high, maxBytes)
}

// startNode returns a follower in term 1 whose disk has entryCount entries, none of them known to be committed.
func startNode(t *testing.T, entryCount uint64) *testNode {
	n, disk := &testNode{t: t}, storagetest.NewMemoryDisk(true)
	for index := uint64(1); index <= entryCount; index++ {
		eventloop.CheckError(disk.Log().Append(storage.HardState{Term: 1}, []storage.Entry{{Index: index, Term: 1}}, true))
	}
	env := eventloop.New(n, func() bool { return false }, func(err error) { t.Fatal(err) })
	members := group.New(1, []string{"a", "b", "c"}, "a", func(frame []byte, _ *group.Member) []byte { return frame })
	n.Node = New(env, members, &counters.Counters{}, Config{Log: raftlog.Open(countingDisk{disk, &n.readCount}, 3), BusyLogRate: 1 << 20}, Listener{
		GetProvenIndex: func() uint64 { return 0 }, HandleLeaderChange: func(bool) {}, HandleAppend: func([]*pb.Entry) {},
		DeliverEntries: func(*pb.Message) {}, HandleWriteEnd: func(time.Duration, bool) {}, HandleWriteGap: func() {},
		ConfirmRead: func(_ []byte, index uint64) { n.readIndices = append(n.readIndices, index) },
	})
	n.Join(1, 0, 0)
	return n
}

// finishWork runs Raft and the log writes until both are idle.
func (n *testNode) finishWork() {
	for n.ProcessReady(); len(n.finishedJobs) > 0; n.ProcessReady() {
		done := n.finishedJobs[0]
		n.finishedJobs = n.finishedJobs[1:]
		done()
	}
}

// receiveMessage passes message of the member with raftID through the codec and the node's checks.
func (n *testNode) receiveMessage(raftID uint64, message *pb.Message) error {
	encoded := slices.Concat(appendRaftMessage(nil, message))
	received, err := n.ReadMessage(n.group.Members[raftID-1], wire.NewReader(encoded), true, 0)
	if received != nil {
		n.HandleMessage(received)
		n.finishWork()
	}
	return err
}

func (n *testNode) receiveResponse(raftID uint64, messageType pb.MessageType, index uint64) {
	term := n.GetTerm()
	if messageType == pb.MsgPreVoteResp {
		term++
	}
	eventloop.CheckError(n.receiveMessage(raftID, &pb.Message{Type: &messageType, Term: &term, Index: &index}))
}

func (n *testNode) findLastSent(messageType pb.MessageType) *pb.Message {
	for _, message := range slices.Backward(n.sent) {
		if message.GetType() == messageType {
			return message
		}
	}
	n.t.Fatalf("no %s was sent", messageType)
	return nil
}

// startLeader returns a leader whose first entry, at index 1, member 2 has acknowledged.
func startLeader(t *testing.T) *testNode {
	n := startNode(t, 0)
	n.StartPreVote()
	n.finishWork()
	n.receiveResponse(2, pb.MsgPreVoteResp, 0)
	n.receiveResponse(2, pb.MsgVoteResp, 0)
	if n.receiveResponse(2, pb.MsgAppResp, 1); !n.IsLeader() || n.GetCommitIndex() != 1 {
		t.Fatalf("the node leads: %t, with the commit index %d; expected true and 1", n.IsLeader(), n.GetCommitIndex())
	}
	return n
}

// resetProgress calls ApplyConfChange without a committed entry.
func TestForgottenFollowerLosesItsProgressAndTheQuorumStays(t *testing.T) {
	n := startLeader(t)
	n.ProposeEntries(&pb.Entry{})
	n.finishWork()
	for _, peer := range n.group.Peers {
		n.ForgetFollower(peer)
		n.finishWork()
	}
	var matches []uint64
	n.VisitProgress(func(_ *group.Member, progress Progress) { matches = append(matches, progress.Match) })
	if expected := []uint64{2, 0, 0}; !slices.Equal(matches, expected) || n.GetCommitIndex() != 1 || n.log.GetLast().Index != 2 {
		t.Fatalf("the matches are %v, the commit index is %d and the last index %d; expected %v, 1 and 2",
			matches, n.GetCommitIndex(), n.log.GetLast().Index, expected)
	}
	if n.receiveResponse(3, pb.MsgAppResp, 2); n.GetCommitIndex() != 2 {
		t.Fatalf("the commit index is %d after the acknowledgement of a majority, expected 2", n.GetCommitIndex())
	}
}

// startCampaign gives Raft blank entries, of which it may read only the type.
func TestCampaignReadsNoCommittedEntry(t *testing.T) {
	const entryCount = 10
	n := startNode(t, entryCount)
	eventloop.CheckError(n.receiveMessage(2, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(uint64(1)), Commit: new(uint64(entryCount))}))
	n.readCount = 0
	n.StartPreVote()
	n.finishWork()
	if request := n.findLastSent(pb.MsgPreVote); n.readCount > 0 || request.GetIndex() != entryCount || request.GetLogTerm() != 1 {
		t.Fatalf("the campaign made %d reads and sent %v, expected none and index %d of term 1", n.readCount, request, entryCount)
	}
}

// stepLocal names a local thread as the sender, because RawNode.Step refuses a tick's messages from any other.
func TestLocalMessagesReplaceTheTicks(t *testing.T) {
	n := startLeader(t)
	n.sent = nil
	for _, peer := range n.group.Peers {
		n.CountSilentTick(peer)
		n.CountSilentTick(peer)
	}
	n.SendHeartbeats()
	n.finishWork()
	n.findLastSent(pb.MsgHeartbeat)
	n.StepDown()
	if n.finishWork(); n.IsLeader() {
		t.Fatal("the node leads after StepDown")
	}
}

// getReadContext decodes Raft's private context of a heartbeat.
func TestHeartbeatContextCountsTheReadRounds(t *testing.T) {
	n := startLeader(t)
	for round := uint64(1); round <= 2; round++ {
		n.RequestReadIndex([]byte{byte(round)})
		n.finishWork()
		context := n.findLastSent(pb.MsgHeartbeat).GetContext()
		if n.GetReadRoundCount() != round {
			t.Fatalf("the context %x gives the round %d, expected %d", context, n.GetReadRoundCount(), round)
		}
		response := &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: new(n.GetTerm()), Context: binary.LittleEndian.AppendUint64(nil, round+1)}
		if err := n.receiveMessage(2, response); err == nil {
			t.Fatalf("a response to the round %d is accepted before that has started", round+1)
		}
		response.Context = context
		if err := n.receiveMessage(2, response); err != nil || uint64(len(n.readIndices)) != round {
			t.Fatalf("%d reads are confirmed with the error %v, expected %d", len(n.readIndices), err, round)
		}
	}
}

// RequestCampaign does not wait for the successor's log, because a stalled leader may never complete it. That is safe
// only if the campaign is an ordinary election, in which no member votes for a log that is behind its own.
func TestRequestedCampaignNeedsTheVotesOfAnOrdinaryElection(t *testing.T) {
	successor := startNode(t, 1)
	eventloop.CheckError(successor.receiveMessage(2, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(uint64(1))}))
	request := successor.findLastSent(pb.MsgVote)
	if successor.IsLeader() || request.GetTerm() != 2 {
		t.Fatalf("the successor leads: %t, and has sent %v; expected false and a request in term 2", successor.IsLeader(), request)
	}
	for entryCount, expectsRejection := range map[uint64]bool{1: false, 2: true} {
		voter := startNode(t, entryCount)
		eventloop.CheckError(voter.receiveMessage(2, request))
		if isRejected := voter.findLastSent(pb.MsgVoteResp).GetReject(); isRejected != expectsRejection {
			t.Errorf("a voter with %d entries rejects the request: %t, expected %t", entryCount, isRejected, expectsRejection)
		}
	}
}
