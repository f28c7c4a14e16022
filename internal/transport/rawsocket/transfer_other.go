//go:build unix && !linux

package rawsocket

import "syscall"

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}

// delayAcknowledgements does nothing, because only Linux has TCP_QUICKACK.
func delayAcknowledgements(uintptr) {}

// EnablePreemption does nothing, because every read and write wakes the monitor thread here.
func EnablePreemption() {}
