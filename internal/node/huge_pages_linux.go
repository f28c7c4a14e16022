package node

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Hundreds of processes evict each other's TLB entries, and a miss is expensive in a virtual machine,
// so a busy process asks for transparent huge pages (journal/cpu.md). All of it is advice, which may fail.

const (
	hugePageBytes    = 2 << 20
	hugePageModePath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// heapRange is the addresses that the heap grows into.
type heapRange struct{ start, end uintptr }

// reserveHeap makes the runtime map size bytes, which would later discard the advice for them.
func reserveHeap(size int) heapRange {
	blocks := allocateUntouched(size)
	reserved := heapRange{start: ^uintptr(0)}
	for _, block := range blocks {
		address := uintptr(unsafe.Pointer(unsafe.SliceData(block)))
		reserved = heapRange{start: min(reserved.start, address), end: max(reserved.end, address+uintptr(len(block)))}
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
	return reserved
}

// setHugePages says whether a page fault in the range allocates a huge page.
func (h heapRange) setHugePages(isEnabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	adviseMemory(h.start, h.end-h.start, advice)
}

// collapseDensePages turns each range that is at least half resident into a huge page. That covers the
// program's code, the runtime's metadata, and the pages of the heap that its scavenger has split.
// Each request interrupts every CPU, even if it changes nothing, so adjacent ranges share one.
func collapseDensePages() {
	process, err := procfs.Self()
	if err != nil || !allowsHugePages(hugePageModePath) {
		return
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		start := (mapping.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1)
		for end := start; mapping.Perms.Read && start < mapping.EndAddr; end += hugePageBytes {
			if end+hugePageBytes <= mapping.EndAddr && isDense(end) {
				continue
			}
			if end > start {
				adviseMemory(start, end-start, unix.MADV_COLLAPSE)
			}
			start = end + hugePageBytes
		}
	}
}

// allowsHugePages reports whether the mode in modePath is other than "never". MADV_COLLAPSE ignores the mode.
func allowsHugePages(modePath string) bool {
	mode, err := os.ReadFile(modePath)
	return err == nil && !bytes.Contains(mode, []byte("[never]"))
}

func isDense(address uintptr) bool {
	residency := make([]byte, hugePageBytes/unix.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
	return errno == 0 && 2*bytes.Count(residency, []byte{1}) >= len(residency)
}

func adviseMemory(address, size uintptr, advice int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, uintptr(advice))
}
