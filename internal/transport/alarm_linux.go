package transport

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd in the Go runtime's network poller. It wakes one thread, at the due time. A Go timer
// wakes up to three, and is up to a millisecond plus the timer slack late (journal/decisions/wake-ups.md).
type alarm struct {
	file       *os.File
	descriptor uintptr
}

func newAlarm() (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &alarm{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: uintptr(descriptor)}, nil
}

// setDelay replaces the due time. It must not be called after close.
func (a *alarm) setDelay(delay time.Duration) {
	// A delay of 0 would disarm the timer. The call fails only for invalid arguments.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// serveExpiries calls expire at least once after each due time, until close.
func (a *alarm) serveExpiries(expire func()) {
	if raw, err := a.file.SyscallConn(); err == nil {
		// The poller is edge-triggered and loses no edge within one Read, so the descriptor is never read.
		_ = raw.Read(func(uintptr) bool {
			expire()
			return false
		})
	}
}

// close waits for a running call of expire.
func (a *alarm) close() { a.file.Close() }
