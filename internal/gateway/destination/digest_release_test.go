package destination

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// Attempts arrive in any order, and a message that has arrived stays undecided for any time.
func TestReleaseBoundStaysBelowThePredecessorsOfUndecidedMessages(t *testing.T) {
	type sentAttempt struct {
		ir.Attempt
		sequence uint64
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var bound releaseBound
		var inFlight []sentAttempt
		// savedWatermarks has the source's watermark at the save of each message, which its predecessor exceeds.
		savedWatermarks, decidedThrough, watermark := []uint64{0}, uint64(0), uint64(0)
		for range 2000 {
			switch last := uint64(len(savedWatermarks) - 1); random.IntN(6) {
			case 0:
				savedWatermarks = append(savedWatermarks, watermark)
				inFlight = append(inFlight, sentAttempt{ir.Attempt{Number: 1, Settled: watermark}, last + 1})
			case 1:
				if watermark < last {
					sequence := watermark + 1 + random.Uint64N(last-watermark)
					inFlight = append(inFlight, sentAttempt{ir.Attempt{Number: 2, Settled: watermark}, sequence})
				}
			case 2:
				decidedThrough = min(decidedThrough+1, last)
			case 3:
				watermark += random.Uint64N(decidedThrough - watermark + 1)
			default:
				if len(inFlight) > 0 {
					arrived := inFlight[random.IntN(len(inFlight))]
					bound.addAttempt(&arrived.Attempt, arrived.sequence, decidedThrough, 1)
				}
			}
			undecided := savedWatermarks[decidedThrough+1:]
			if through := bound.advance(decidedThrough, 1); len(undecided) > 0 && through > undecided[0] {
				t.Fatalf("seed %d: the bound is %d, and message %d may follow %d", seed, through, decidedThrough+1, undecided[0]+1)
			}
		}
	}
}

func TestReleaseBoundAdvancesDespiteAForgedSequenceOrWithoutFirstAttempts(t *testing.T) {
	var bound releaseBound
	bound.addAttempt(&ir.Attempt{Number: 1, Settled: 1 << 30}, 1<<31, 10, 1)
	bound.addAttempt(&ir.Attempt{Number: 1, Settled: 7}, 11, 10, 1)
	if through := bound.advance(11, 1); through != 7 {
		t.Fatalf("the bound after a genuine attempt is %d, expected 7", through)
	}
	bound.addAttempt(&ir.Attempt{Number: 2, Settled: 20}, 21, 20, 1)
	if early, late := bound.advance(30, 2), bound.advance(30, ir.Time(2).Add(ir.MaxTimeout)); early != 7 || late != 20 {
		t.Fatalf("the bound is %d after a resend and %d after the longest timeout, expected 7 and 20", early, late)
	}
}
