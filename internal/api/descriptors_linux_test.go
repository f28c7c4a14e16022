package api_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestIdleConnectionsLeaveDescriptorsToTheReplica(t *testing.T) {
	const replica, connectionCount = "alpha-r1", 700
	network := testnet.Start(t, testnet.Options{})
	network.MustRun("down", replica)
	unlimited := network.NewCommand(t.Context(), "run", replica)
	arguments := append([]string{"-c", `ulimit -n 512 && exec "$@"`, "sh"}, unlimited.Args...)
	process := exec.CommandContext(t.Context(), "sh", arguments...)
	process.Env = unlimited.Env
	mustSucceed(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The test's context kills it.
	isHealthy := func() bool {
		admin := newCaller(t, network, "admin", replica) // It needs a new connection.
		response, err := admin.http.Get(admin.url + api.HealthPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	testnet.WaitUntil(t, replica+" is healthy", isHealthy)

	record := network.LoadRegistry().GetProcess(replica)
	for _, address := range []string{record.Address, record.APIAddress} {
		for range connectionCount {
			idle, err := net.Dial("tcp", address)
			mustSucceed(t, err)
			defer idle.Close()
		}
	}
	var peakCount int
	testnet.WaitUntil(t, replica+" serves a client", func() bool {
		peakCount = max(peakCount, countDescriptors(t, process.Process.Pid))
		return isHealthy()
	})
	if peakCount = max(peakCount, countDescriptors(t, process.Process.Pid)); peakCount > 256 {
		t.Errorf("%s has %d open files, expected at most 256 of its 512", replica, peakCount)
	}
}

func countDescriptors(t *testing.T, pid int) int {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	mustSucceed(t, err)
	return len(entries)
}
