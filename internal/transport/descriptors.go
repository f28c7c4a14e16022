package transport

import "syscall"

const (
	// inboundDescriptorCount covers the sum of the default bounds on the connections that are not a peer's: on the
	// transport port those of handshakes and probes, and on the API port those of handshakes and clients.
	inboundDescriptorCount = 3840
	// reservedDescriptorCount is left to storage and to the peers.
	reservedDescriptorCount = 1024
	// minReservedDescriptorCount is left under a low limit. It is twice what the database keeps open.
	minReservedDescriptorCount = 512
	// UnscaledOpenFileCount is the lowest limit of open files under which the default bounds apply.
	UnscaledOpenFileCount = inboundDescriptorCount + reservedDescriptorCount
)

// ScaleConnectionLimit returns defaultCount, or less if the process's limit of open files requires that.
// A replica stops if its storage cannot open a file.
func ScaleConnectionLimit(defaultCount int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return defaultCount
	}
	return scaleToOpenFiles(defaultCount, int(min(limit.Cur, UnscaledOpenFileCount)))
}

func scaleToOpenFiles(defaultCount, maxOpenFiles int) int {
	reservedCount := min(max(maxOpenFiles/2, minReservedDescriptorCount), reservedDescriptorCount)
	availableCount := max(maxOpenFiles-reservedCount, maxOpenFiles/4)
	return max(defaultCount*availableCount/inboundDescriptorCount, 1)
}
