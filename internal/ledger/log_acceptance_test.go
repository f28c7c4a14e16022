package ledger

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

// isStoppedByDigests reports whether r fails when all of its peers report another digest for its last block.
func isStoppedByDigests(t *testing.T, r *Replica) (isStopped bool) {
	defer func() { isStopped = recover() != nil }()
	other := r.applied
	other.Digest[0]++
	reported := digest.Summarize(&other)
	for _, peer := range r.group.Peers {
		if err := r.digests.ReceiveDigest(peer, wire.NewReader(wire.AppendBool(reported.Append(nil), false))); err != nil {
			t.Fatal(err)
		}
	}
	return false
}

func TestDifferentDigestStopsOnlyAReplicaWhoseLogIsAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		isLeader, isNewLeader, expectsStop bool
		changeState                        func(*Replica)
	}{
		"accepted follower": {expectsStop: true, changeState: func(*Replica) {}},
		"no leader": {changeState: func(r *Replica) {
			r.node.StartPreVote()
			r.node.ProcessReady()
		}},
		"leader of another term": {changeState: func(r *Replica) { r.node.RaiseTerm(r.node.GetTerm() + 1) }},
		"restarted leader":       {changeState: func(r *Replica) { r.node.GetLeader().Incarnation += 8 }},
		"unanswered log query": {changeState: func(r *Replica) {
			r.matcher.AcceptLeader(group.LeaderIdentity{})
			if r.matcher.AdmitMessage(r.node.GetLeader(), &pb.Message{Type: pb.MsgApp.Enum(), Term: new(r.node.GetTerm())}) {
				panic("the first append of a leader is not held")
			}
		}},
		"accepted leader":         {isLeader: true, expectsStop: true, changeState: func(*Replica) {}},
		"leader without a commit": {isNewLeader: true, changeState: func(*Replica) {}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 1, 4, nil)
			g.commitNext()
			g.world.RunFor(time.Second)
			selected := g.waitForLeader()
			if test.isNewLeader {
				g.world.Crash(selected.name)
				followers, isLeader := g.getOthers(selected), func(r *testReplica) bool { return r.node.IsLeader() }
				g.waitUntil("election", 5*time.Second, func() bool { return slices.ContainsFunc(followers, isLeader) })
				selected = followers[slices.IndexFunc(followers, isLeader)]
			} else if !test.isLeader {
				selected = g.getOthers(selected)[0]
			}
			test.changeState(selected.Replica)
			if isStopped := isStoppedByDigests(t, selected.Replica); isStopped != test.expectsStop {
				t.Errorf("isStopped is %t, expected %t", isStopped, test.expectsStop)
			}
		})
	}
}
