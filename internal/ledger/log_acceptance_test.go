package ledger

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/wire"
)

// isStoppedByDigests reports whether r fails when all of its peers report another digest for its last block.
func isStoppedByDigests(t *testing.T, r *Replica) (isStopped bool) {
	defer func() { isStopped = recover() != nil }()
	reported := r.applied.getHeightDigest()
	reported.digest++
	for _, peer := range r.peers {
		if err := r.receiveDigest(peer, wire.NewReader(wire.AppendBool(reported.append(nil), false))); err != nil {
			t.Fatal(err)
		}
	}
	return false
}

func TestDifferentDigestStopsOnlyAReplicaWhoseLogIsAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		isLeader, expectsStop bool
		changeState           func(*Replica)
	}{
		"accepted follower":      {expectsStop: true, changeState: func(*Replica) {}},
		"no leader":              {changeState: func(r *Replica) { r.leader = nil }},
		"leader of another term": {changeState: func(r *Replica) { r.hardState.Term++ }},
		"restarted leader":       {changeState: func(r *Replica) { r.leader.incarnation += 2 }},
		"unanswered log query": {changeState: func(r *Replica) {
			r.prefixCheck = prefixCheck{leader: r.prefixCheck.leader, heldAppend: &pb.Message{}}
		}},
		"leader of ea271bc": {expectsStop: true, changeState: func(r *Replica) { r.leader.incarnation++ }},
		"accepted leader":   {isLeader: true, expectsStop: true, changeState: func(*Replica) {}},
		"leader without a commit": {
			isLeader: true, changeState: func(r *Replica) { r.proof.termStartIndex = r.hardState.Commit + 1 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 1, 4, nil)
			g.commitNext()
			g.world.RunFor(time.Second)
			selected := g.waitForLeader()
			if !test.isLeader {
				selected = g.getOthers(selected)[0]
			}
			test.changeState(selected.Replica)
			if isStopped := isStoppedByDigests(t, selected.Replica); isStopped != test.expectsStop {
				t.Errorf("isStopped is %t, expected %t", isStopped, test.expectsStop)
			}
		})
	}
}
