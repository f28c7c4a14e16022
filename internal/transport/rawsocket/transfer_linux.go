package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, buffer)
}

// delayAcknowledgements keeps the next read from sending a TCP acknowledgement at once. That then shares the packet of
// the next write within 40 ms, or covers further input. The kernel clears the option whenever the delay expires.
func delayAcknowledgements(descriptor uintptr) {
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0) // A failure only costs packets.
}

// transferBytes bypasses the Go scheduler, which is correct for a call that cannot block.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	data := unsafe.SliceData(buffer)
	size, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(data)), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// EnablePreemption wakes the Go runtime's monitor thread, as any ordinary system call does. Until the process
// is idle again, that thread preempts goroutines and polls the sockets.
func EnablePreemption() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }
