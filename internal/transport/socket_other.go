//go:build unix && !linux

package transport

import (
	"syscall"
	"time"
)

// setUserTimeout does nothing, because only Linux has TCP_USER_TIMEOUT. Keep-alive still applies.
func setUserTimeout(uintptr, time.Duration) error { return nil }

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}
