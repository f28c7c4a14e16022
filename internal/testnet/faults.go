package testnet

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/registry"
)

// LoadRegistry returns the directory's registry.
func (n *Network) LoadRegistry() *registry.Registry {
	n.t.Helper()
	current, err := n.Directory.LoadRegistry()
	n.RequireNoError(err)
	return current
}

// ListProcesses returns what ps shows.
func (n *Network) ListProcesses() []*deploy.Process {
	n.t.Helper()
	processes, err := deploy.List(context.Background(), n.Directory, func(string, ...any) {})
	n.RequireNoError(err)
	return processes
}

// WaitForLeader returns the name of the replica that leads ledger.
func (n *Network) WaitForLeader(ledger string) (name string) {
	n.t.Helper()
	WaitUntil(n.t, ledger+" has a leader", func() bool {
		for _, process := range n.ListProcesses() {
			if process.Replica != nil && process.Ledger == ledger && process.Leader {
				name = process.Name
			}
		}
		return name != ""
	})
	return name
}

// GetPID returns the process ID of name, or 0 if it is not running.
func (n *Network) GetPID(name string) int {
	n.t.Helper()
	state, err := n.Directory.GetProcessState(name)
	n.RequireNoError(err)
	return state.PID
}

// SendSignal sends signal to each of the processes called names, which must be running.
func (n *Network) SendSignal(signal syscall.Signal, names ...string) {
	n.t.Helper()
	for _, name := range names {
		pid := n.GetPID(name)
		if pid == 0 {
			n.t.Fatalf("%s is not running", name)
		}
		n.RequireNoError(syscall.Kill(pid, signal))
	}
}

// KillProcesses sends SIGKILL and waits until the processes have exited.
func (n *Network) KillProcesses(names ...string) {
	n.t.Helper()
	n.SendSignal(syscall.SIGKILL, names...)
	for _, name := range names {
		WaitUntil(n.t, name+" has exited", func() bool { return n.GetPID(name) == 0 })
	}
}

// PauseProcesses sends SIGSTOP.
func (n *Network) PauseProcesses(names ...string) {
	n.t.Helper()
	n.SendSignal(syscall.SIGSTOP, names...)
}

// ResumeProcesses sends SIGCONT.
func (n *Network) ResumeProcesses(names ...string) {
	n.t.Helper()
	n.SendSignal(syscall.SIGCONT, names...)
}

// WipeReplica kills the replica called name if it is running, and deletes its data directory.
func (n *Network) WipeReplica(name string) {
	n.t.Helper()
	if n.GetPID(name) != 0 {
		n.KillProcesses(name)
	}
	n.RequireNoError(os.RemoveAll(n.Directory.GetDataDirectory(name)))
}

// SimulateVolumeSnapshots makes the copied data directories of replicas count as originals, as those in the snapshot
// of a volume do.
func (n *Network) SimulateVolumeSnapshots(replicas ...string) {
	n.t.Helper()
	for _, name := range replicas {
		n.RequireNoError(os.Remove(filepath.Join(n.Directory.GetDataDirectory(name), "ORIGIN")))
	}
}
