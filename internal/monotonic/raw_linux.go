package monotonic

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readRawClock() (time.Duration, error) { return ReadKernelClock(unix.CLOCK_MONOTONIC_RAW) }

// ReadKernelClock is clock_gettime. It bypasses the Go scheduler, because an ordinary system call wakes the runtime's
// monitor thread in a process that was idle (journal/decisions/adaptive-ticks.md).
func ReadKernelClock(clockID int) (time.Duration, error) {
	var elapsed unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&elapsed)), 0); errno != 0 {
		return 0, errno
	}
	return time.Duration(elapsed.Nano()), nil
}
