package api

import (
	"time"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

var tickClockOrigin = time.Now()

// nextTick is the result of Replica.GetNextTick, with the tick's time since tickClockOrigin.
type nextTick struct{ wait, interval, time time.Duration }

// readNextTick runs on the actor.
func readNextTick(replica Replica) nextTick {
	wait, interval := replica.GetNextTick()
	return nextTick{wait: wait, interval: interval, time: time.Since(tickClockOrigin) + wait}
}

// addTo sets the tick's fields in response, and returns it.
func (t nextTick) addTo(response *hopgatev1.SubmitStreamResponse) *hopgatev1.SubmitStreamResponse {
	response.TickWaitUs, response.TickIntervalUs = uint32(t.wait.Microseconds()), uint32(t.interval.Microseconds())
	response.TickTimeUs = uint64(t.time.Microseconds())
	return response
}
