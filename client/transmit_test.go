package client

import (
	"context"
	"testing"
	"time"
)

// The next heartbeat ends the session, so a transmission would only turn a known fate into an unknown one.
func TestStalledProducerStartsNoTransmission(t *testing.T) {
	for idleDuration, expected := range map[time.Duration]bool{0: true, 2 * time.Hour: false} {
		p := &Producer{options: ProducerOptions{StallTimeout: time.Hour}, acceptedCount: 1, progressAt: time.Now().Add(-idleDuration)}
		p.window.push(&transaction{})
		if selected, _, _ := p.selectTransmission(t.Context(), &session{unanswered: map[uint64]*transaction{}}); (selected != nil) != expected {
			t.Errorf("after %v without progress the transmission is %v, expected one: %t", idleDuration, selected, expected)
		}
	}
}

// A refusal with not_leader wakes the transmitter, and the session is closed without waiting for another answer.
func TestSessionOfAFormerLeaderWithoutAwaitedAnswersTransmitsNoMore(t *testing.T) {
	transmitting, stopTransmitter := context.WithCancel(t.Context())
	defer stopTransmitter()
	if isKept := new(Producer).keepFormerSession(&session{stopTransmitter: stopTransmitter}); isKept || transmitting.Err() == nil {
		t.Errorf("isKept is %t and the transmitter's context has the error %v, expected false and a cancellation", isKept, transmitting.Err())
	}
}
