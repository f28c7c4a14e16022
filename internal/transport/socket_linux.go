package transport

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func setUserTimeout(descriptor uintptr, timeout time.Duration) error {
	return os.NewSyscallError("setsockopt TCP_USER_TIMEOUT",
		unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
}
