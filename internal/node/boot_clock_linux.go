package node

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readBootClock() (bootTime, error) {
	id, err := readBootID()
	if err != nil {
		return bootTime{}, err
	}
	var elapsed unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed)
	return bootTime{id: string(id), elapsed: time.Duration(elapsed.Nano())}, err
}

// readClockSync returns what the kernel knows of the wall clock. Without mode bits, adjtimex changes nothing.
func readClockSync() (isSynchronized bool, err error) {
	var status unix.Timex
	_, err = unix.Adjtimex(&status)
	// As systemd does, this ignores STA_UNSYNC, which a time service may leave set to keep the kernel off the RTC.
	return err == nil && status.Maxerror < maxKernelClockError, err
}

// maxKernelClockError, in microseconds, is the value with which the kernel boots.
const maxKernelClockError = 16_000_000
