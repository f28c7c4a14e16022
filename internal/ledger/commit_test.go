package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

func TestMembersCommitTheSameLoadAtDifferentEntries(t *testing.T) {
	g := newTestGroup(t, 1, 4, func(config *Config) { config.CommitBytes, config.CommitInterval = 256<<10, time.Hour })
	leader := g.waitForLeader()
	members := map[uint64]string{}
	for index := 0; len(members) < len(g.replicas); index++ {
		if index == 1000 {
			t.Fatalf("the first commits are at the entries %v, expected one entry for each member", members)
		}
		g.submit(leader, fmt.Sprint(index, strings.Repeat("x", 4<<10)))
		g.world.RunFor(200 * time.Millisecond)
		for _, replica := range g.replicas {
			if replica.counters.StateCommits == 1 {
				index, _ := replica.committer.GetNewest()
				members[index] = replica.group.Self.Name
			}
		}
	}
}

func TestFollowerDropsAppliedEntriesFromMemory(t *testing.T) {
	const transactionSize = 256 << 10
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	for index := range 16 {
		g.expectCode(g.submit(leader, fmt.Sprint(index, strings.Repeat("x", transactionSize))), "")
	}
	for _, replica := range g.replicas {
		if isTrimmed := replica.log.GetTailBytes() <= raftlog.MaxFollowerTailBytes; isTrimmed == (replica == leader) {
			t.Errorf("%s holds %d bytes of entries, and the leader is %s", replica.name, replica.log.GetTailBytes(), leader.name)
		}
	}
}

func TestEntriesThatCommitLateAreNotReadFromTheDisk(t *testing.T) {
	const transactionSize = 256 << 10
	g := newTestGroup(t, 1, 4, nil)
	g.checkConvergence()
	leader, readBytes := g.waitForLeader(), 0
	leader.logReadBytes = &readBytes
	for _, follower := range g.getOthers(leader) {
		g.world.SetLinkDelay(follower.name, leader.name, 300*time.Millisecond)
	}
	for index := range raftlog.MaxTailBytes/transactionSize + 8 {
		g.submit(leader, fmt.Sprint(index, strings.Repeat("x", transactionSize)))
	}
	g.checkConvergence()
	if readBytes > 0 || leader.counters.OverloadRefusals > 0 {
		t.Errorf("the leader read %d bytes of its log and refused %d transactions, expected 0", readBytes, leader.counters.OverloadRefusals)
	}
}
