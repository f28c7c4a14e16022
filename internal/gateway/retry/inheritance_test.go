package retry

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestPredecessorsInheritADeadlineAndOtherChannelsDoNot(t *testing.T) {
	for name, test := range map[string]struct {
		stopPath func(*fixture)
		timeout  ir.Duration
		expected string
	}{
		"relapse": {func(f *fixture) { f.runRelapse(blockInterval) }, 8 * ir.Second, "sent: hub twin"},
		"queue on the resend path": {func(f *fixture) {
			f.reportQueues("twin")
			f.reportFault(ir.LinkStalled, 0, "hub")
		}, 8 * ir.Second, "sent: hub twin"},
		"detour": {func(f *fixture) { f.reportFault(ir.LinkStalled, 0, "hub", "twin") }, 25 * ir.Second, "sent: hub far"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			other := f.saveMessage(ir.Hour, 0)
			first := f.saveMessage(ir.Hour, 0)
			second := f.saveMessage(10*ir.Minute, first)
			test.stopPath(f)
			f.runBlocks(ir.Second)
			f.saveMessage(test.timeout, second)
			f.runBlocks(2 * ir.Second)
			for sequence, expected := range map[uint64]string{first: test.expected, second: test.expected} {
				if actual := f.describeMessage(sequence); actual != expected {
					t.Errorf("message %d is %q, expected %q", sequence, actual, expected)
				}
			}
			if actual := f.describeMessage(other); !strings.HasPrefix(actual, "held") {
				t.Errorf("the message without a successor is %q, expected it to be held", actual)
			}
		})
	}
}

func TestPredecessorOutlivesTheDeadlineThatItInherits(t *testing.T) {
	f := newFixture(t)
	first := f.saveMessage(ir.Hour, 0)
	successor := f.saveMessage(4*ir.Second, first)
	f.reportFault(ir.LinkStalled, 0, "hub", "twin")
	f.runBlocks(10 * ir.Second)
	if actual := f.describeMessage(first); !strings.Contains(actual, "far") || strings.Contains(actual, "settlement") {
		t.Errorf("the predecessor is %q, expected a resend over far, which is too slow for its successor", actual)
	}
	if !f.stream.FindGroup(successor).IsSettlement {
		t.Error("the successor has not expired")
	}
}

func TestWithheldPredecessorIsSentWithASuccessorThatCannotWaitForAProbe(t *testing.T) {
	for name, timeout := range map[string]ir.Duration{"another group": ir.Hour, "the same group": 16383} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reportFault(ir.LinkStalled, 0, "hub", "twin", "far")
			f.runBlocks(2 * ir.Second)
			f.saveMessage(timeout, 0) // Probes take it.
			first := f.saveMessage(timeout, 0)
			if actual := f.describeMessage(first); actual != "withheld:" {
				t.Fatalf("the predecessor is %q, expected it to be withheld", actual)
			}
			successor := f.saveMessage(9*ir.Second, first)
			f.runBlocks(2 * blockInterval)
			if len(f.attempts[successor-1]) == 0 || len(f.attempts[first-1]) == 0 {
				t.Errorf("the messages are %q and %q, expected an attempt of each", f.describeMessage(first), f.describeMessage(successor))
			}
		})
	}
}
