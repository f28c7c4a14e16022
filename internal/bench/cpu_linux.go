package bench

import "github.com/prometheus/procfs"

// readCPUModel returns the first processor's model name, or "" if it is unknown.
func readCPUModel(proc procfs.FS) string {
	if processors, _ := proc.CPUInfo(); len(processors) > 0 {
		return processors[0].ModelName
	}
	return ""
}
