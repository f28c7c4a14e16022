package client

import (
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
