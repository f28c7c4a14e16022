package node

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimeSliceIsSetAndReset(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Runtime == 0 || original.Policy != unix.SCHED_NORMAL {
		t.Skipf("the thread has no time slice: %+v, %v", original, err)
	}
	for _, slice := range []time.Duration{hubResources.leaderTimeSlice, 0} {
		setTimeSlice(slice)
		actual, err := unix.SchedGetAttr(0, 0)
		if err != nil || actual.Nice != original.Nice || (actual.Runtime == uint64(hubResources.leaderTimeSlice)) != (slice != 0) {
			t.Errorf("after setTimeSlice(%s) the attributes are %+v with the error %v", slice, actual, err)
		}
	}
}
