//go:build !linux

package bench

import "github.com/prometheus/procfs"

// readCPUModel returns "": procfs has CPUInfo only on Linux.
func readCPUModel(procfs.FS) string { return "" }
