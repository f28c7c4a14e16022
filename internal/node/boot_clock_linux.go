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
