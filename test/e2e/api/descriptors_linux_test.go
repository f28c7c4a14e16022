//go:build long

package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestIdleConnectionsLeaveDescriptorsToTheReplica(t *testing.T) {
	const replica, connectionCount = "alpha-r1", 700
	network := testnet.Start(t, testnet.Options{})
	process := restartWithFileLimit(t, network, replica, 512)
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

func restartWithFileLimit(t *testing.T, network *testnet.Network, replica string, maxOpenFiles int) *exec.Cmd {
	network.MustRun("down", replica)
	unlimited := network.NewCommand(t.Context(), "run", replica)
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, maxOpenFiles)
	arguments := append([]string{"-c", script, "sh"}, unlimited.Args...)
	process := exec.CommandContext(t.Context(), "sh", arguments...)
	process.Env = unlimited.Env
	mustSucceed(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The test's context kills it.
	return process
}

func TestSurplusConnectionGetsAnErrorThatNamesTheLimit(t *testing.T) {
	const replica, minCount, maxCount = "alpha-r1", 128, 512
	network := testnet.Start(t, testnet.Options{})
	restartWithFileLimit(t, network, replica, 1024)
	getOverNewConnection := func() (*http.Response, error) {
		admin := newCaller(t, network, "admin", replica)
		return admin.http.Get(admin.url + api.HealthPath)
	}
	first := newCaller(t, network, "admin", replica)
	testnet.WaitUntil(t, replica+" is healthy", func() bool {
		response, err := first.http.Get(first.url + api.HealthPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	for count := range maxCount {
		response, err := getOverNewConnection()
		mustSucceed(t, err)
		body, err := io.ReadAll(response.Body)
		mustSucceed(t, err)
		mustSucceed(t, response.Body.Close())
		if response.StatusCode == http.StatusTooManyRequests {
			if count < minCount || !strings.Contains(string(body), "connections") {
				t.Errorf("connection %d got %s, expected %d connections and then their limit", count, body, minCount)
			}
			return
		}
	}
	t.Errorf("%s accepted %d connections of one client", replica, maxCount)
}

func countDescriptors(t *testing.T, pid int) int {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	mustSucceed(t, err)
	return len(entries)
}
