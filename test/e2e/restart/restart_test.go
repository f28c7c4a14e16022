//go:build long

// Package restart_test runs rolling restarts and returning agents on hosts that share no directory.
package restart_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// deployment is ledger a with one replica per host, each of which runs from a bundle.
type deployment struct {
	*testnet.Network
	hosts map[string]*testnet.Network
	t     *testing.T
}

func startDeployment(t *testing.T, replicaCount int) *deployment {
	t.Helper()
	hostsFile := "hosts:\n"
	for index := range replicaCount {
		hostsFile += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	d := &deployment{hosts: map[string]*testnet.Network{}, t: t, Network: testnet.Init(t, testnet.Options{
		Topology:  fmt.Sprintf("ledgers: [{name: a, replicas: %d, finality_delay_ms: 50}]", replicaCount),
		InitFlags: []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile)},
	})}
	for index := range replicaCount {
		name := fmt.Sprint("host", index)
		d.hosts[name] = testnet.New(t, "")
		d.MustRun("bundle", "--host", name, "--output", string(d.hosts[name].Directory))
	}
	var starts sync.WaitGroup
	for _, host := range d.hosts {
		starts.Go(func() { host.Run("up") }) // The second up reports a failure.
	}
	starts.Wait()
	d.MustRun("ledger", "first-start")
	for _, host := range d.hosts {
		host.MustRun("up")
	}
	return d
}

func (d *deployment) getHost(name string) *testnet.Network {
	return d.hosts[d.LoadRegistry().GetProcess(name).Host]
}

func (d *deployment) checkRestart(name, timeout string) {
	result := d.getHost(name).Run("restart", "--rolling", name, "--timeout", timeout)
	if !strings.Contains(result.Stdout, "Restarted 1") {
		d.t.Errorf("the restart of %s gives %+v", name, result)
	}
}

func checkFailure(t *testing.T, result testnet.Result, expected string) {
	t.Helper()
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("the command gives %+v, expected status 1 and %q", result, expected)
	}
}

func TestConcurrentRestartsFinishWhileAMemberIsPaused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 7)
	d.getHost("a-r7").PauseProcesses("a-r7")
	var restarts sync.WaitGroup
	for index := range 6 {
		restarts.Go(func() { d.checkRestart(fmt.Sprint("a-r", index+1), "60s") })
	}
	restarts.Wait()
}

func TestRestartWithdrawsWithoutWaitingForAPausedMember(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5)
	d.getHost("a-r2").PauseProcesses("a-r2")
	announcement, err := d.getHost("a-r3").Directory.AnnounceRestart(t.Context(), "a-r3")
	d.RequireNoError(err)
	defer announcement.Close()
	host, results := d.getHost("a-r4"), make(chan testnet.Result, 1)
	go func() { results <- host.Run("restart", "--rolling", "a-r4", "--timeout", "5s") }()
	sampleCount, announcedCount := 0, 0
	for ; len(results) == 0; sampleCount++ {
		if host.Directory.IsRestartPending("a-r4") {
			announcedCount++
		}
		time.Sleep(10 * time.Millisecond)
	}
	checkFailure(t, <-results, "has not finished its rolling restart of a-r3")
	if 3*announcedCount > sampleCount {
		t.Errorf("the restart was announced in %d of %d samples, expected at most a third", announcedCount, sampleCount)
	}
}

func TestWaitingRestartAllowsTheRestartOfAPausedMember(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 4)
	d.getHost("a-r4").PauseProcesses("a-r4")
	var restarts sync.WaitGroup
	defer restarts.Wait()
	restarts.Go(func() { d.checkRestart("a-r2", "60s") })
	testnet.WaitUntil(t, "the restart of a-r2 is announced", func() bool {
		return d.getHost("a-r2").Directory.IsRestartPending("a-r2")
	})
	d.checkRestart("a-r4", "30s")
}

func TestRestartWaitsForAMemberThatAnotherRestartHasStopped(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5)
	for stopped, other := range map[string]string{"a-r5": "a-r2", "relayer-1": "relayer-2"} {
		host := d.getHost(stopped)
		host.MustRun("down", stopped)
		supervised := host.NewCommand(t.Context(), "run", stopped, "--supervised")
		d.RequireNoError(supervised.Start())
		testnet.WaitUntil(t, "the supervised process listens", func() bool {
			state, err := host.Directory.GetProcessState(stopped)
			return err == nil && state.Listening
		})
		ctx, kill := context.WithCancel(t.Context())
		restart := host.NewCommand(ctx, "restart", "--rolling", stopped)
		d.RequireNoError(restart.Start())
		d.RequireNoError(supervised.Wait())
		// The timeout exceeds the duration of one lease.
		checkFailure(t, d.getHost(other).Run("restart", "--rolling", other, "--timeout", "7s"),
			"has not finished its rolling restart of "+stopped)
		kill()
		_ = restart.Wait() // It reports the signal.
		host.MustRun("up")
		d.checkRestart(other, "30s")
	}
}

func TestAgentWithARevokedCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 4)
	host, revokedHost := d.getHost("relayer-1"), d.getHost("relayer-2")
	revokedHost.MustRun("down")
	d.MustRun("certificate", "revoke", "relayer-2")
	checkFailure(t, revokedHost.Run("up", "relayer-2"), "the certificate of relayer-2 is revoked")
	testnet.WaitUntil(t, "the host has the revocation", func() bool { return host.LoadRegistry().Revision() > 0 })
	checkFailure(t, host.Run("restart", "--rolling", "relayer-1"), `the certificate of "relayer-2" is revoked`)
}

func TestAgentLearnsOfMovesWhileTheUnmovedReplicaIsDown(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}]"})
	agentHost := testnet.New(t, "")
	network.RequireNoError(exec.CommandContext(t.Context(),
		"cp", "-a", string(network.Directory)+"/.", string(agentHost.Directory)).Run())
	network.MustRun("up", "a")
	for _, name := range []string{"a-r1", "a-r2", "a-r3"} {
		network.MustRun("replica", "replace", name)
		network.MustRun("up", "a")
	}
	network.MustRun("down", "a-r4")
	agentHost.MustRun("up", "relayer-1")
	testnet.WaitUntil(t, "the relayer has every revision", func() bool {
		return agentHost.LoadRegistry().Revision() == network.LoadRegistry().Revision()
	})
}
