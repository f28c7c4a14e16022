package node

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/monotonic"
)

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readBootClock() (bootTime, error) {
	id, err := readBootID()
	if err != nil {
		return bootTime{}, err
	}
	elapsed, err := monotonic.ReadKernelClock(unix.CLOCK_BOOTTIME)
	return bootTime{id: string(id), elapsed: elapsed}, err
}

// readClockSync returns what the kernel knows of the wall clock. Without mode bits, adjtimex changes nothing.
func readClockSync() (isSynchronized bool, err error) {
	var status unix.Timex
	// The call cannot block, and as a raw one it wakes no thread of the Go runtime.
	if _, _, errno := unix.RawSyscall(unix.SYS_ADJTIMEX, uintptr(unsafe.Pointer(&status)), 0, 0); errno != 0 {
		return false, errno
	}
	// As systemd does, this ignores STA_UNSYNC, which a time service may leave set to keep the kernel off the RTC.
	return status.Maxerror < maxKernelClockError, nil
}

// maxKernelClockError, in microseconds, is the value with which the kernel boots.
const maxKernelClockError = 16_000_000
