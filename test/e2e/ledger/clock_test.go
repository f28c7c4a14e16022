//go:build long

package ledger_test

import (
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestClockStepShortensNoWindowAndNoDeadline(t *testing.T) {
	t.Parallel()
	const window = 6 * time.Second
	network := testnet.Start(t, testnet.Options{
		Topology: allAgentsTopology, InitFlags: []string{"--challenge-window", window.String()},
	})
	for _, offset := range []string{"4s", "48h"} {
		sentAt := time.Now()
		id := testnet.RunJSON[client.Status](network, "send", "--from", "a", "--to", "c", "--payload", offset)[0].ID
		time.Sleep(window / 8) // The step should fall into the window, but the checks hold wherever it falls.
		network.MustRun("chaos", "clock", "--all", "--offset", offset)
		status := testnet.RunJSON[client.Status](network, "status", id, "--wait")[0]
		if latency := time.Since(sentAt); status.State != client.StateExecuted || latency < window {
			t.Fatalf("after a step of %s the message is %s within %s, expected executed after at least %s",
				offset, status.State, latency, window)
		}
		testnet.WaitUntil(t, "health reports the offset", func() bool {
			return strings.Contains(network.Run("health").Stdout, "accept-clock c")
		})
		network.MustRun("chaos", "heal")
		requireExecution(t, network, "a", "b")
	}
	testnet.WaitUntil(t, "the network is healthy", func() bool { return network.Run("health").ExitCode == 0 })
}

func TestClockStepSurvivesRestartUntilOperatorAcceptsIt(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	isReported := func() bool { return strings.Contains(network.Run("health").Stdout, "accept-clock beta") }
	network.MustRun("chaos", "clock", "--ledger", "beta", "--offset", "2m")
	testnet.WaitUntil(t, "health reports the offset", isReported)
	requireExecution(t, network, "alpha", "beta")
	network.MustRun("chaos", "kill", "--ledger", "beta")
	network.MustRun("up")
	testnet.WaitUntil(t, "health reports the offset after the restart", isReported)

	current := network.LoadRegistry()
	leader := current.GetProcess(network.WaitForLeader("beta"))
	relayer, err := network.Directory.LoadProcessCredentials(current.GetLedgerByName("beta").Relayers[0])
	requireNoError(t, err)
	url := "https://" + leader.APIAddress + netdir.ClockPath + "?offset=2m"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
	requireNoError(t, err)
	transport := http.Transport{TLSClientConfig: relayer.ClientConfig(leader.Name), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("a relayer's request has the status %s, expected 403", response.Status)
	}
	result := network.Run("ledger", "accept-clock", "beta", "--offset", "2h")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "offset is 2h") {
		t.Errorf("a wrong offset gave %+v", result)
	}

	network.MustRun("ledger", "accept-clock", "beta", "--offset", "2m")
	testnet.WaitUntil(t, "health no longer reports the offset", func() bool { return !isReported() })
	result = network.Run("send", "--from", "alpha", "--to", "beta", "--payload", "x", "--timeout", "1m", "--wait")
	if !strings.Contains(result.Stdout, "expired") {
		t.Errorf("a deadline before the time of beta gave %+v, expected an expiry", result)
	}
}

func TestAcceptedClockStepShortensNoWindow(t *testing.T) {
	t.Parallel()
	const window = 15 * time.Second
	network := testnet.Start(t, testnet.Options{
		Topology: allAgentsTopology, InitFlags: []string{"--challenge-window", window.String()},
	})
	network.MustRun("chaos", "clock", "--ledger", "c", "--offset", "2m")
	testnet.WaitUntil(t, "health reports the offset", func() bool {
		return strings.Contains(network.Run("health").Stdout, "accept-clock c")
	})
	// A relayer that runs during the step has already timed its delivery.
	relayers := network.LoadRegistry().GetLedgerByName("b").Relayers
	network.KillProcesses(relayers...)
	sentAt := time.Now()
	id := testnet.RunJSON[client.Status](network, "send", "--from", "b", "--to", "c", "--payload", "x")[0].ID
	time.Sleep(window / 8) // The step should follow the claim, but the check holds wherever it falls.
	network.MustRun("ledger", "accept-clock", "c", "--offset", "2m")
	network.MustRun("up")
	status := testnet.RunJSON[client.Status](network, "status", id, "--wait")[0]
	if latency := time.Since(sentAt); status.State != client.StateExecuted || latency < window {
		t.Fatalf("the message is %s within %s, expected executed after at least %s", status.State, latency, window)
	}
}

func TestClocksSetWhileLedgerIsDownExpireNoMessage(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux replicas save the ledger's time")
	}
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	testnet.WaitUntil(t, "a replica has saved the time", func() bool {
		_, err := os.Stat(filepath.Join(network.Directory.GetDataDirectory("beta-r4"), "TIME"))
		return err == nil
	})
	network.MustRun("chaos", "kill", "--ledger", "beta")
	id := testnet.RunJSON[client.Status](network,
		"send", "--from", "alpha", "--to", "beta", "--payload", "x", "--timeout", "1h")[0].ID
	network.MustRun("chaos", "clock", "--ledger", "beta", "--offset", "48h")
	network.MustRun("up")
	state := testnet.RunJSON[client.Status](network, "status", id, "--wait")[0].State
	if state != client.StateExecuted {
		t.Fatalf("the message is %s, expected executed", state)
	}
	testnet.WaitUntil(t, "health reports the offset", func() bool {
		return strings.Contains(network.Run("health").Stdout, "accept-clock beta")
	})
}

func TestOnlyAnAcceptedStepOfAllClocksMovesTheTimeOfOtherLedgers(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	network.MustRun("ledger", "add", "gamma", "--replicas", "4", "--finality-delay", "50ms") // It asks the sequencer.
	network.WaitForLeader("gamma")
	network.MustRun("chaos", "clock", "--all", "--offset", "1m")
	testnet.WaitUntil(t, "every ledger reports the step", func() bool {
		return strings.Count(network.Run("health").Stdout, "which does not follow them") == 3
	})
	network.MustRun("ledger", "accept-clock", "alpha", "--offset", "1m")
	testnet.WaitUntil(t, "only gamma, which has no link, reports the step", func() bool {
		health := network.Run("health").Stdout
		return strings.Contains(health, "accept-clock gamma") && strings.Count(health, "which does not follow them") == 1
	})
	network.MustRun("send", "--from", "beta", "--to", "alpha", "--payload", "x", "--timeout", "50s", "--wait")
}
