package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// mixedLoad sends on channelCount ordered channels in turn, each message with one of three timeout classes.
type mixedLoad struct {
	fixture                 *fixture
	random                  *rand.Rand
	channelCount, sendCount int
}

func (f *fixture) newMixedLoad(channelCount int) *mixedLoad {
	return &mixedLoad{fixture: f, random: rand.New(rand.NewPCG(1, 1)), channelCount: channelCount}
}

// sendMessages sends rate messages per second for duration.
func (l *mixedLoad) sendMessages(duration ir.Duration, rate int) {
	for end := l.fixture.Now.Add(duration); l.fixture.Now < end; l.fixture.Run(100) {
		var sends []ir.Operation
		for range rate / 10 {
			send := newOrderedSend(fmt.Sprint("c", l.sendCount%l.channelCount))
			send.Timeout = ir.Minute << l.random.IntN(3)
			sends = append(sends, send)
			l.sendCount++
		}
		l.fixture.alpha.Post(sends...)
	}
}

func TestChannelGroupsRetainTheirFailover(t *testing.T) {
	f := newFixture(t)
	load := f.newMixedLoad(20)
	load.sendMessages(6*ir.Second, 10)
	f.hub.IsDown = true
	load.sendMessages(90*ir.Second, 10)
	retryCount := f.countRetries()
	load.sendMessages(40*ir.Second, 10)
	expectAtMost(t, "the retry count of 400 messages", f.countRetries()-retryCount, 100)

	f.hub.IsDown = false
	load.sendMessages(30*ir.Second, 10)
	bypassedCount := f.getBypassedCount()
	load.sendMessages(10*ir.Second, 10)
	expectEqual(t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassedCount)
}

func TestShortTimeoutFailsOverInAPooledGroup(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.hub.IsDown, send.Timeout = true, 4*ir.Second
	for index := range 8 {
		f.alpha.Send(1, newPinnedSend(ir.Hour<<index))
	}
	var expiredCount uint64
	for range 10 {
		id := f.alpha.Send(1, send)[0]
		if f.Run(8 * ir.Second); f.getVerdict(id) != ir.VerdictExecuted {
			expiredCount++
		}
	}
	expectAtMost(t, "the count of expired messages", expiredCount, 1)
}

func TestRetainedGroupsLeaveCapacityForNewOnes(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	for batchIndex := range 8 {
		var sends []ir.Operation
		for index := range 60 {
			send := newSend(beta)
			send.Timeout = ir.Minute << (index % 12)
			send.Policy.ExcludedLedgers = []ir.LedgerID{ir.LedgerID(100 + 5*batchIndex + index/12)}
			sends = append(sends, send)
		}
		for _, result := range f.alpha.Execute(sends...) {
			expectCode(t, result.Err, "")
		}
		f.Settle(ir.Minute)
	}
}
