package testnet

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"strconv"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// ReadPeakMemory returns the highest resident size that the process pid has had, in bytes.
func ReadPeakMemory(pid int) (int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := peakMemoryPattern.FindSubmatch(status)
	if match == nil {
		return 0, fmt.Errorf("process %d has exited: %w", pid, cmp.Or(err, os.ErrProcessDone))
	}
	kibibytes, err := strconv.Atoi(string(match[1]))
	return kibibytes << 10, err
}
