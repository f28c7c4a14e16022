//go:build long

package applications_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

const counterPackage = "github.com/fallowmere/hopgate/test/e2e/applications/countertest/version"

var counterOptions = testnet.Options{Topology: twoLedgerTopology, MainPackage: counterPackage + "1"}

func listProcessIDs(n *audited.Network) (ids []int) {
	for _, process := range n.ListProcesses() {
		if !process.Running {
			n.T.Fatalf("%s has stopped", process.Name)
		}
		ids = append(ids, process.PID)
	}
	return ids
}

// requireRefusedRestart checks that a rolling restart with executable stops no process.
func requireRefusedRestart(n *audited.Network, executable, expected string) {
	n.T.Helper()
	before, running := listProcessIDs(n), n.Executable
	n.Executable = executable
	n.RequireFailure(1, expected, "restart", "--rolling")
	n.Executable = running
	if after := listProcessIDs(n); !slices.Equal(before, after) {
		n.T.Fatalf("the refused restart changed the processes from %v to %v", before, after)
	}
}

func callCounter(n *audited.Network, ledger string, request countertest.Request) (client.CallResult, error) {
	return n.Client.Call(n.T.Context(), ledger,
		client.Call{Application: countertest.Name, Input: app.EncodeJSON(request)})
}

// startCounterLoad increments keyCount counters by messages in both directions. stop returns their IDs.
func startCounterLoad(n *audited.Network, keyCount int) (callCount *atomic.Int64, stop func() []ir.MessageID) {
	const callerCount = 32
	running, cancel := context.WithCancel(n.T.Context())
	var group errgroup.Group
	ids, ledgers := make([][]ir.MessageID, callerCount), []string{"alpha", "beta"}
	callCount = &atomic.Int64{}
	for caller := range callerCount {
		group.Go(func() error {
			for running.Err() == nil {
				key := strconv.Itoa(int(callCount.Add(1)) * 7919 % keyCount)
				result, err := callCounter(n, ledgers[caller%2], countertest.Request{To: ledgers[1-caller%2], Key: key})
				if err != nil {
					return err
				}
				ids[caller] = append(ids[caller], result.Sent...)
			}
			return nil
		})
	}
	return callCount, func() []ir.MessageID {
		cancel()
		n.RequireNoError(group.Wait())
		return slices.Concat(ids...)
	}
}

func TestApplicationUpgradeUnderLoad(t *testing.T) {
	const keyCount = 20_000
	t.Parallel()
	n := audited.Follow(t, testnet.Start(t, counterOptions))
	version1, version2 := n.Executable, testnet.BuildBinary(t, counterPackage+"2")
	_, err := callCounter(n, "beta", countertest.Request{FillCount: keyCount})
	n.RequireNoError(err)
	requireRefusedRestart(n, testnet.BuildBinary(t, ""), `lacks the network's application "counter"`)
	for versions, expected := range map[string]string{
		`{"rules_version": 1}`:                           "has activated rules version",
		`{"rules_version": 99, "min_rules_version": 99}`: "cannot run in one network",
	} {
		otherRules := testnet.WriteFile(t, "hopgate", "#!/bin/sh\necho '"+versions+"'\n")
		n.RequireNoError(os.Chmod(otherRules, 0o700))
		_, err = deploy.RestartRolling(t.Context(), n.Directory, deploy.Options{Executable: otherRules})
		testnet.RequireSubstrings(t, fmt.Sprint(err), "no process was restarted", expected)
	}
	callCount, stopLoad := startCounterLoad(n, keyCount)

	n.Executable = version2
	n.RequireFailure(1, "without application counter in version 2", "application", "upgrade", countertest.Name)
	n.MustRun("restart", "--rolling")
	processIDs := listProcessIDs(n)
	n.MustRun("application", "upgrade", countertest.Name)
	testnet.WaitUntil(t, "both ledgers run version 2", func() bool {
		type row struct {
			Application string
			Version     int
		}
		return !slices.Contains(testnet.RunJSON[row](n.Network, "application", "list"), row{countertest.Name, 1})
	})
	target := callCount.Load() + 100
	n.MustRun("policy", "set", countertest.Name, "--max-hops", "3")
	requireRefusedRestart(n, version1, `lacks version 2 of application "counter"`)
	testnet.WaitUntil(t, "version 2 has handled calls", func() bool { return callCount.Load() >= target })

	ids := stopLoad()
	n.RequireVerdict(ir.VerdictExecuted, ids...)
	n.RequireCleanAudit()
	alpha := testnet.QueryApplication[countertest.Summary](n.Network, "alpha", countertest.Name, "")
	beta := testnet.QueryApplication[countertest.Summary](n.Network, "beta", countertest.Name, "")
	if alpha.Version != 2 || beta.Version != 2 || beta.KeyCount != keyCount || alpha.Sum+beta.Sum != keyCount+len(ids) {
		t.Errorf("%d messages on %d counters left %+v and %+v", len(ids), keyCount, alpha, beta)
	}
	if after := listProcessIDs(n); !slices.Equal(processIDs, after) {
		t.Errorf("the processes changed from %v to %v", processIDs, after)
	}
}

// The restarted replicas replay the failed migration, and stop if it now gives another digest.
func TestFailedMigrationIsCorrectedByALaterVersion(t *testing.T) {
	t.Parallel()
	n := audited.Follow(t, testnet.Start(t, counterOptions))
	upgradeTo := func(version string) {
		n.Executable = testnet.BuildBinary(t, counterPackage+version)
		n.MustRun("restart", "--rolling")
		n.MustRun("application", "upgrade", countertest.Name)
	}
	_, err := callCounter(n, "beta", countertest.Request{FillCount: 10})
	n.RequireNoError(err)
	upgradeTo("2faulty")
	testnet.WaitUntil(t, "health advises a correction", func() bool {
		return strings.Contains(n.Run("health").Stdout, "version 3 with CorrectedMigrations[2]")
	})
	deferred, err := callCounter(n, "alpha", countertest.Request{To: "beta", Key: "0"}) // alpha had no key to refuse.
	n.RequireNoError(err)
	upgradeTo("3")
	n.RequireVerdict(ir.VerdictExecuted, deferred.Sent...)
	expected := countertest.Summary{Version: 2, KeyCount: 10, Sum: 11}
	if beta := testnet.QueryApplication[countertest.Summary](n.Network, "beta", countertest.Name, ""); beta != expected {
		t.Errorf("beta has the state %+v, expected %+v", beta, expected)
	}
	testnet.WaitUntil(t, "every replica is healthy", func() bool { return n.Run("health", "--strict").ExitCode == 0 })
}

func TestHandlerPanicIsLoggedWithItsStack(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, counterOptions)
	result := network.Run("call", "--ledger", "alpha", "--app", countertest.Name, "--input", `{"panic":true}`)
	testnet.RequireSubstrings(t, result.Stderr, "the application panicked")
	var logs string
	for _, name := range network.LoadRegistry().GetValidators(1).Members {
		logs += testnet.ReadFile(t, filepath.Join(network.Directory.GetLogDirectory(), fmt.Sprint(name, ".log")))
	}
	testnet.RequireSubstrings(t, logs, "requested panic", "countertest.Version1.OnCall", "counter.go:")
}
