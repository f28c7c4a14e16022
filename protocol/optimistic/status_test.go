package optimistic_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestStatusHasTheWindowOfTheOldestPlausibleClaim(t *testing.T) {
	forged, link := newCheckpoint(4, 2), newLink()
	forged.Time = ir.MaxTime
	err := link.Run(activateRules, claim(0, 0, "", forged), claim(1, 0, "", newCheckpoint(5, 1)),
		advance(ir.Hour), claim(1, 0, "", newCheckpoint(6, 1)))
	expected := link.Now.Add(window - heartbeatInterval)
	if actual := link.Protocol.GetStatus(&link.Link).WindowEnd; err != nil || actual != expected {
		t.Errorf("WindowEnd is %d after the error %v, expected %d", actual, err, expected)
	}
}
