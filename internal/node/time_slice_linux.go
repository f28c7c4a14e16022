package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// setTimeSlice sets the time slice of all threads, which new ones inherit. 0 selects the kernel's default. It keeps
// the policy and the nice value, needs no privilege, and has no effect before Linux 6.12.
func setTimeSlice(slice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task") // The slice is only a hint, so every failure is ignored.
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
