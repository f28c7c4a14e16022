package deploy

import (
	"errors"
	"os"
	"syscall"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

// ordinaryNiceness is that of the replicas of other ledgers than hubs, where they share a session.
const ordinaryNiceness = 8

// scheduling is how a process competes for its host's CPU.
type scheduling struct {
	sharesSession, hasLowPriority bool
}

// planScheduling returns the scheduling of each process by its name. Linux gives all sessions equal
// shares of the CPU, which among hundreds of them starves the hubs (journal/overload.md).
func planScheduling(current *registry.Registry) map[string]scheduling {
	crowdedHosts := topology.FindCrowdedHosts(current)
	hubProcesses := topology.FindHubProcesses(current)
	plan := map[string]scheduling{}
	for _, process := range current.Records().Processes {
		if crowdedHosts[process.Host] {
			plan[process.Name] = scheduling{sharesSession: true, hasLowPriority: process.Role == registry.RoleReplica && !hubProcesses[process.Name]}
		}
	}
	return plan
}

// getAttributes returns attributes that make a child the leader of a process group, which a terminal's signals do not reach.
func (s scheduling) getAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: !s.sharesSession, Setpgid: s.sharesSession}
}

// setPriority sets the priority of all threads of a child that was started with getAttributes.
func (s scheduling) setPriority(pid int) error {
	if !s.hasLowPriority {
		return nil
	}
	err := syscall.Setpriority(syscall.PRIO_PGRP, pid, ordinaryNiceness)
	// EACCES means that the child inherited a lower priority, and ESRCH that it has exited.
	if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.ESRCH) {
		return nil
	}
	return os.NewSyscallError("setpriority", err)
}
