package loadmeter

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime/metrics"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	controlGroupRoot = "/sys/fs/cgroup"
	// clockTick is the unit of /proc/stat, 1/USER_HZ.
	clockTick = 10 * time.Millisecond
	// maxStatLineSize bounds a core's line in /proc/stat.
	maxStatLineSize = 160
	// quotaSearchPeriod is the number of readings after which the control groups are searched for quotas again.
	quotaSearchPeriod = 30
)

// kernelCounters reads Linux's counters. Hundreds of processes on a machine do that every second, so it parses
// only the fields that it needs: package procfs takes several times as long (journal/decisions/adaptive-ticks.md).
type kernelCounters struct {
	buffer []byte
	// threadPaths are the schedstat files of the threads, as of the time when the runtime had threadCount.
	threadPaths []string
	threadCount uint64
	// quotaDirectories are the control groups that limit the process, relative to controlGroupRoot.
	quotaDirectories []string
	readingCount     int
}

// readPrefix returns up to size bytes of a file in /proc, which are valid until the next call, or nil.
func (k *kernelCounters) readPrefix(filePath string, size int) []byte {
	descriptor, err := unix.Open(filePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	if len(k.buffer) < size {
		k.buffer = make([]byte, size)
	}
	count, _ := unix.Read(descriptor, k.buffer[:size])
	return k.buffer[:max(count, 0)]
}

// parseField returns the number at index among the fields of line, or 0.
func parseField(line []byte, index int) int64 {
	for field := range bytes.FieldsSeq(line) {
		if index--; index < 0 {
			value, _ := strconv.ParseInt(string(field), 10, 64)
			return value
		}
	}
	return 0
}

// readRunQueueTime returns the total time that the threads have waited for a CPU.
func (k *kernelCounters) readRunQueueTime() (total time.Duration) {
	samples := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(samples)
	if count := samples[0].Value.Uint64(); count != k.threadCount {
		k.threadCount = count
		k.threadPaths, _ = filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	}
	for _, threadPath := range k.threadPaths {
		total += time.Duration(parseField(k.readPrefix(threadPath, 64), 1))
	}
	return total
}

func (k *kernelCounters) readLimits() map[string]limit {
	var mask unix.CPUSet
	if unix.SchedGetaffinity(0, &mask) != nil {
		return nil
	}
	lineCount := 1
	for remaining := mask.Count(); remaining > 0; lineCount++ {
		if mask.IsSet(lineCount - 1) {
			remaining--
		}
	}
	limits := map[string]limit{}
	if name, affinity := sumAffinity(k.readPrefix("/proc/stat", lineCount*maxStatLineSize), &mask); affinity.cores > 0 {
		limits[name] = affinity
	}
	hierarchy := os.DirFS(controlGroupRoot)
	if k.readingCount%quotaSearchPeriod == 0 {
		k.quotaDirectories = findQuotaDirectories(hierarchy, readControlGroupPath())
	}
	k.readingCount++
	for _, directory := range k.quotaDirectories {
		if quota, ok := readQuota(hierarchy, directory); ok {
			limits[directory] = quota
		}
	}
	return limits
}

// sumAffinity adds up the lines of /proc/stat for the cores in mask, and returns their names. I/O wait counts as idle.
func sumAffinity(statistics []byte, mask *unix.CPUSet) (name string, sum limit) {
	var names []byte
	for line := range bytes.Lines(statistics) {
		label, counters, _ := bytes.Cut(line, []byte(" "))
		number, isCore := bytes.CutPrefix(label, []byte("cpu"))
		if !isCore {
			break
		}
		if index, err := strconv.Atoi(string(number)); err == nil && mask.IsSet(index) {
			names = append(names, label...)
			sum.cores++
			sum.idleTime += time.Duration(parseField(counters, 3)+parseField(counters, 4)) * clockTick
			sum.stolenTime += time.Duration(parseField(counters, 7)) * clockTick
		}
	}
	return string(names), sum
}

// readControlGroupPath returns the path of the process's version 2 control group, or "".
func readControlGroupPath() string {
	self, err := procfs.Self()
	if err != nil {
		return ""
	}
	groups, _ := self.Cgroups() // A kernel without control groups has no quota.
	for _, group := range groups {
		if group.HierarchyID == 0 {
			return group.Path
		}
	}
	return ""
}

// findQuotaDirectories returns those of the control group at groupPath and its ancestors that have a quota.
func findQuotaDirectories(hierarchy fs.FS, groupPath string) (directories []string) {
	for directory := path.Join(".", groupPath); ; directory = path.Dir(directory) {
		if _, ok := readQuota(hierarchy, directory); ok {
			directories = append(directories, directory)
		}
		if path.Dir(directory) == directory {
			return directories
		}
	}
}

func readQuota(hierarchy fs.FS, directory string) (limit, bool) {
	// The values are microseconds. A group without a quota has the text "max", or no file.
	var quota, period, usage time.Duration
	ok := scanFile(hierarchy, path.Join(directory, "cpu.max"), "%d %d", &quota, &period) &&
		scanFile(hierarchy, path.Join(directory, "cpu.stat"), "usage_usec %d", &usage)
	return limit{cores: divideTimes(quota, period), isQuota: true, usedTime: usage * time.Microsecond}, ok
}

func scanFile(files fs.FS, name, format string, values ...any) bool {
	content, err := fs.ReadFile(files, name)
	if err == nil {
		_, err = fmt.Sscanf(string(content), format, values...)
	}
	return err == nil
}
