//go:build !linux

package monotonic

import (
	"time"

	"golang.org/x/sys/unix"
)

func readRawClock() (time.Duration, error) {
	var elapsed unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &elapsed)
	return time.Duration(elapsed.Nano()), err
}
