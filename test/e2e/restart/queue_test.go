//go:build long

package restart_test

import (
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// setLease adds the process called holder to the restarting peers of every replica, or removes it.
func (d *deployment) setLease(holder string, isRestarting bool) {
	credentials, err := d.getHost(holder).Directory.LoadProcessCredentials(holder)
	d.RequireNoError(err)
	current := d.LoadRegistry()
	for _, member := range current.GetValidators(current.GetLedgerByName("a").ID).Members {
		request := probe.StatusRequest{IsRestarting: &isRestarting}
		_, err := probe.FetchStatus(d.t.Context(), credentials, current.GetProcess(member), request)
		d.RequireNoError(err)
	}
}

func TestRestartTimeoutAppliesToEachPredecessor(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	d := startDeployment(t, 4)
	holders := []string{"a-r2", "a-r3", "a-r4"}
	d.setLease(holders[0], true)
	var restarts sync.WaitGroup
	defer restarts.Wait()
	restarts.Go(func() { d.checkRestart("a-r1", timeout.String()) })
	for index, holder := range holders {
		for start := time.Now(); time.Since(start) < timeout/2; time.Sleep(probe.RestartLeaseDuration / 10) {
			d.setLease(holder, true)
		}
		if index+1 < len(holders) {
			d.setLease(holders[index+1], true)
		}
		d.setLease(holder, false)
	}
}

func TestRestartSkipsAProcessThatWasStoppedMeanwhile(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 4)
	d.getHost("a-r4").PauseProcesses("a-r4")
	host, results := d.getHost("a-r2"), make(chan testnet.Result, 1)
	go func() { results <- host.Run("restart", "--rolling", "a-r2") }()
	testnet.WaitUntil(t, "the restart is announced", func() bool { return host.Directory.IsRestartPending("a-r2") })
	host.MustRun("down", "a-r2")
	d.getHost("a-r4").ResumeProcesses("a-r4")
	result := <-results
	state, err := host.Directory.GetProcessState("a-r2")
	if err != nil || state.PID != 0 || !strings.Contains(result.Stdout, "Restarted 0") {
		t.Errorf("the restart gives %+v and the state %+v (%v), expected a-r2 to stay stopped", result, state, err)
	}
}

func TestDownFailsWhileARestartMayStartTheProcess(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 4}]"})
	announcement, err := network.Directory.AnnounceRestart(t.Context(), "a-r1")
	network.RequireNoError(err)
	defer announcement.Close()
	checkFailure(t, network.Run("down", "a-r1"), "may start a-r1 again")
}

func TestRestartDoesNotAdviseStartingARunningMember(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 4)
	host := d.getHost("relayer-1")
	d.MustRun("certificate", "revoke", "relayer-2")
	testnet.WaitUntil(t, "the host has the revocation", func() bool { return host.LoadRegistry().Revision() > 0 })
	checkFailure(t, host.Run("restart", "--rolling", "relayer-1"), "`hopgate health` prints their remedies")
}

func TestUpFailsIfItsHostLacksTheKeysOfAReplacement(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 4)
	current, host := d.LoadRegistry(), d.getHost("relayer-1")
	hostName, replica := current.GetProcess("relayer-1").Host, ""
	for _, member := range current.GetValidators(current.GetLedgerByName("a").ID).Members {
		if current.GetProcess(member).Host == hostName {
			replica = member
		}
	}
	host.MustRun("down", replica)
	d.MustRun("replica", "replace", replica)
	testnet.WaitUntil(t, "the host has the replacement", func() bool { return host.LoadRegistry().Revision() > 0 })
	for _, arguments := range [][]string{{"up"}, {"up", "--host", hostName}} {
		host.MustRun("down")
		checkFailure(t, host.Run(arguments...), replica+" was replaced on host "+hostName)
		if host.GetPID("relayer-1") == 0 {
			t.Errorf("%v did not start relayer-1", arguments)
		}
	}
}

func TestFirstUpFailsIfAReplicaHasMovedToItsStoppedHost(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5)
	host, hostName := d.getHost("a-r1"), d.LoadRegistry().GetProcess("a-r1").Host
	host.MustRun("down")
	d.getHost("a-r2").MustRun("down", "a-r2")
	d.MustRun("replica", "replace", "a-r2", "--host", hostName, "--allow-shared-host")
	checkFailure(t, host.Run("up"), "a-r2 was skipped")
}

// A process publishes whether it is supervised only once it listens. The test's own lock stands for a starting one.
func TestRestartDoesNotSignalAStartingProcess(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}]"})
	network.MustRun("down", "relayer-1")
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	defer signal.Stop(signals)
	lock, err := network.Directory.LockProcess("relayer-1")
	network.RequireNoError(err)
	defer lock.Close()
	checkFailure(t, network.Run("restart", "--rolling", "relayer-1", "--timeout", "5s"), "relayer-1 is not listening")
	if len(signals) > 0 {
		t.Error("the restart sent SIGTERM to a process that may be supervised")
	}
}
