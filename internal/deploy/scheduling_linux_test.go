package deploy

import (
	"crypto/rand"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func TestChildGetsItsSessionAndPriority(t *testing.T) {
	ownSession, _ := unix.Getsid(0)
	for _, planned := range []scheduling{{}, {sharesSession: true, hasLowPriority: true}} {
		child := exec.CommandContext(t.Context(), "sleep", "60")
		child.SysProcAttr = planned.getAttributes()
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = child.Wait() }) // The test's context kills the child.
		pid := child.Process.Pid
		if err := planned.setPriority(pid); err != nil {
			t.Fatal(err)
		}
		session, _ := unix.Getsid(pid)
		group, _ := syscall.Getpgid(pid)
		if group != pid || (session == ownSession) != planned.sharesSession {
			t.Errorf("with %+v, process %d has group %d and session %d; the parent's session is %d", planned, pid, group, session, ownSession)
		}
		// The system call returns 20 minus the niceness.
		if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, pid); err != nil || planned.hasLowPriority && 20-priority < ordinaryNiceness {
			t.Errorf("with %+v, the niceness is %d and the error %v", planned, 20-priority, err)
		}
	}
}

func TestOnlyOrdinaryReplicasOnALargeHostHaveLowPriority(t *testing.T) {
	for preset, expectedPlan := range map[string]map[string]scheduling{
		"demo":       {"alpha-r1": {}, "hub-r1": {}},
		"fallowmere": {"core-00-r1": {sharesSession: true, hasLowPriority: true}, "hub-a-r1": {sharesSession: true}, "relayer-1": {sharesSession: true}},
	} {
		description, err := topology.GetPreset(preset)
		if err != nil {
			t.Fatal(err)
		}
		network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.Reader})
		if err != nil {
			t.Fatal(err)
		}
		current := network.Registry
		for name, expected := range expectedPlan {
			if actual := planScheduling(current)[name]; actual != expected || current.GetProcess(name) == nil {
				t.Errorf("%s of %s is unknown or has the scheduling %+v, expected %+v", name, preset, actual, expected)
			}
		}
	}
}
