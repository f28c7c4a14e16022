package main

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func listAllowedCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// setAllowedCores sets the affinity of each thread of a process. New threads inherit it.
func setAllowedCores(pid int, cores []int) error {
	var allowed unix.CPUSet
	for _, core := range cores {
		allowed.Set(core)
	}
	isChanged := map[int]bool{}
	for {
		threads, err := procfs.AllThreads(pid)
		changedCount := len(isChanged)
		for _, thread := range threads {
			if setErr := unix.SchedSetaffinity(thread.PID, &allowed); !errors.Is(setErr, unix.ESRCH) {
				err = errors.Join(err, setErr)
			}
			isChanged[thread.PID] = true
		}
		if err != nil || len(isChanged) == changedCount {
			return err
		}
	}
}
