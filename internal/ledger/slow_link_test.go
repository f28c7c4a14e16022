package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestFollowerCatchesUpFromTheLogOverASlowLink(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const bytesPerSecond, transactionSize = 1 << 20, 256 << 10
		backlogBytes := int(seed*seed) * 3 << 20
		g := newTestGroup(t, seed, 4, func(config *Config) { config.LogSlackBytes = 64 << 20 })
		g.checkConvergence()
		leader := g.waitForLeader()
		follower := g.getOthers(leader)[0]
		g.world.Crash(follower.name)
		for index := range backlogBytes / transactionSize {
			g.expectCode(g.submit(leader, fmt.Sprint(index, strings.Repeat("x", transactionSize))), "")
		}
		var idleAt time.Duration
		g.world.Filter = func(from, to string, frame []byte) bool {
			if from == leader.name && to == follower.name {
				idleAt = max(idleAt, g.world.Elapsed()) + time.Duration(len(frame))*time.Second/bytesPerSecond
				g.world.SetLinkDelay(from, to, idleAt-g.world.Elapsed())
			}
			return true
		}
		g.startLoad(100 * time.Millisecond)
		g.repeat(2*time.Millisecond, func() { g.read(leader) })
		g.start(follower)
		timeout := time.Duration(backlogBytes/bytesPerSecond)*time.Second*3/2 + time.Second
		g.waitUntil("recovery", timeout, func() bool { return follower.Peek() != nil })
	})
}
