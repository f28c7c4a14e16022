package node

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readBootClock() (bootTime, error) {
	id, err := readBootID()
	if err != nil {
		return bootTime{}, err
	}
	var elapsed unix.Timespec
	// Unlike unix.ClockGettime, a raw call does not wake the Go runtime's monitor thread.
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&elapsed)), 0)
	if errno != 0 {
		return bootTime{}, os.NewSyscallError("clock_gettime", errno)
	}
	return bootTime{id: string(id), elapsed: time.Duration(elapsed.Nano())}, nil
}
