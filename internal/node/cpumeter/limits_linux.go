package cpumeter

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/actor"
)

const controlGroupRoot = "/sys/fs/cgroup"

func readLimits() map[string]limit {
	var mask unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &mask) != nil {
		return nil
	}
	statistics, err := proc.Stat()
	if err != nil {
		return nil
	}
	limits := map[string]limit{}
	if affinity := sumAffinity(statistics.CPU, &mask); affinity.capacity > 0 {
		limits[fmt.Sprint(mask)] = affinity
	}
	if self, err := proc.Self(); err == nil {
		groups, _ := self.Cgroups() // A kernel without control groups has no quota.
		for _, group := range groups {
			if group.HierarchyID == 0 {
				addQuotas(limits, os.DirFS(controlGroupRoot), group.Path)
			}
		}
	}
	return limits
}

// sumAffinity counts I/O wait as idle, and stolen time as used.
func sumAffinity(cores map[int64]procfs.CPUStat, mask *unix.CPUSet) (sum limit) {
	for index, core := range cores {
		if mask.IsSet(int(index)) {
			sum.capacity += actor.Core
			sum.idleTime += time.Duration((core.Idle + core.Iowait) * float64(time.Second))
		}
	}
	return sum
}

// addQuotas adds the quotas of the version 2 control group at groupPath and of its ancestors.
func addQuotas(limits map[string]limit, hierarchy fs.FS, groupPath string) {
	for directory := path.Join(".", groupPath); ; directory = path.Dir(directory) {
		// The values are microseconds. A group without a quota has the text "max", or no file.
		var quota, period, usage time.Duration
		if scanFile(hierarchy, path.Join(directory, "cpu.max"), "%d %d", &quota, &period) &&
			scanFile(hierarchy, path.Join(directory, "cpu.stat"), "usage_usec %d", &usage) {
			capacity := toMillicores(quota, period)
			limits[directory] = limit{capacity: capacity, usedTime: usage * time.Microsecond, isQuota: true}
		}
		if directory == "." {
			return
		}
	}
}

func scanFile(files fs.FS, name, format string, values ...any) bool {
	content, err := fs.ReadFile(files, name)
	if err == nil {
		_, err = fmt.Sscanf(string(content), format, values...)
	}
	return err == nil
}
