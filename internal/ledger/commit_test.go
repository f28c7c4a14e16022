package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
				members[replica.committer.index] = replica.self.name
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
		if isTrimmed := replica.log.tailBytes <= maxFollowerTailBytes; isTrimmed == (replica == leader) {
			t.Errorf("%s holds %d bytes of entries, and the leader is %s", replica.name, replica.log.tailBytes, leader.name)
		}
	}
}
