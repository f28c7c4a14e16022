package retry

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestLostMessageIsResentOverADegradedPathIfTheDetourIsTooSlow(t *testing.T) {
	f := newFixture(t)
	f.reportFault(ir.LinkStalled, 0, "twin")
	f.saveMessage(ir.Hour, 0) // Probes take the oldest and the newest message.
	first, lost := f.saveMessage(25*ir.Second, 0), f.saveMessage(25*ir.Second, 0)
	f.saveMessage(25*ir.Second, 0)
	f.runBlocks(ir.Second)
	later := f.saveMessage(25*ir.Second, 0)
	f.runBlocks(2 * ir.Second)
	f.settleMessage(later, f.getLastAttempt(later))
	f.runBlocks(roundTrip)
	for _, sequence := range []uint64{first, lost} {
		if actual := f.describeMessage(sequence); !strings.HasPrefix(actual, "sent: hub hub") {
			t.Errorf("message %d is %q, expected a resend over hub", sequence, actual)
		}
	}
}

func TestResendFollowsADroppedMessageBeforeAStoredPredecessor(t *testing.T) {
	f := newFixture(t)
	first := f.saveMessage(ir.Minute, 0)
	stored := f.saveMessage(ir.Minute, first)
	last := f.saveMessage(ir.Hour, stored)
	f.runBlocks(ir.Second)
	f.receiveNotice(last, f.getLastAttempt(last), NoticeDropped)
	f.runBlocks(3 * ir.Second) // The round of the last message's group comes first.
	f.receiveNotice(first, f.getLastAttempt(first), NoticeDropped)
	f.receiveNotice(stored, f.getLastAttempt(stored), NoticeStored)
	f.runBlocks(4 * ir.Second)
	if expected := []uint64{first, last}; !slices.Equal(f.repeatedSequences, expected) {
		t.Errorf("the resent messages are %v, expected %v", f.repeatedSequences, expected)
	}
}
