package transport

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func setUserTimeout(descriptor uintptr, timeout time.Duration) error {
	return os.NewSyscallError("setsockopt TCP_USER_TIMEOUT",
		unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
}

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, buffer)
}

// transferBytes bypasses the Go scheduler, which is correct for a call that cannot block. An
// ordinary system call wakes the runtime's monitor thread whenever the process was idle, which
// costs more than the transfer (journal/transport.md).
func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	size, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
