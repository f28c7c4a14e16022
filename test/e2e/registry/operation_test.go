//go:build long

package registry_test

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

// copyCredentials returns the current credentials of a process, which later changes do not affect.
func copyCredentials(n *audited.Network, name string) *keys.Credentials {
	directory := n.T.TempDir()
	requireNoError(n.T, os.CopyFS(directory, os.DirFS(n.Directory.GetProcessDirectory(name))))
	manifest, err := n.Directory.LoadManifest()
	requireNoError(n.T, err)
	credentials, err := keys.LoadCredentials(directory, []byte(manifest.Authority))
	requireNoError(n.T, err)
	return credentials
}

// expectAPIStatus waits until the leader of a ledger answers credentials with the HTTP status expected.
func expectAPIStatus(n *audited.Network, credentials *keys.Credentials, ledgerName string, expected int) {
	replica := n.LoadRegistry().GetProcess(n.WaitForLeader(ledgerName))
	transport := &http.Transport{TLSClientConfig: credentials.ClientConfig(replica.Name), DisableKeepAlives: true}
	testnet.WaitUntil(n.T, replica.Name+" answers "+http.StatusText(expected), func() bool {
		response, err := (&http.Client{Transport: transport}).Get("https://" + replica.APIAddress + netdir.StatusPath)
		requireNoError(n.T, err)
		defer response.Body.Close()
		return response.StatusCode == expected
	})
}

func TestOperationUnderLoad(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, audited.Topology)
	loads := []*audited.Load{n.StartLoad("alpha", "beta"), n.StartLoad("hub", "bypass")}
	n.RequireVerdict(ir.VerdictExecuted, n.WaitForNextID(loads[0]))

	n.RunStep(func(n *audited.Network) {
		name, before := n.WaitForLeader("hub"), n.LoadRegistry()
		replaced := copyCredentials(n, name)
		expectAPIStatus(n, replaced, "alpha", http.StatusOK)
		n.MustRun("replica", "replace", name)
		expectAPIStatus(n, replaced, "alpha", http.StatusForbidden)
		after := n.LoadRegistry()
		validators := after.GetKeySet("hub-validators")
		index := slices.Index(validators.Members, name)
		if before.GetProcess(name).Address == after.GetProcess(name).Address || validators.Active != 2 ||
			validators.Epochs[0].ValidUntil == 0 || validators.Epochs[0].Keys[index] == validators.Epochs[1].Keys[index] {
			t.Fatalf("the replica is %+v with the validators %+v, expected a new address and a new key", after.GetProcess(name), validators)
		}
		testnet.WaitUntil(t, name+" has recovered", func() bool {
			return slices.ContainsFunc(n.ListProcesses(), func(process *deploy.Process) bool {
				return process.Name == name && (process.State == "follower" || process.Leader)
			})
		})
		// Without a second member, every block and certificate of hub needs the replacement.
		n.KillProcesses(validators.Members[(index+1)%len(validators.Members)])
		n.RequireFailure(1, "a replacement needs 3", "replica", "replace", name)
		n.RequireVerdict(ir.VerdictExecuted, n.WaitForNextID(loads[1]))
		n.MustRun("up")
	}, "replace the hub's leader")

	n.RunStep(func(n *audited.Network) {
		current := n.LoadRegistry()
		names := slices.Concat(current.GetValidators(current.GetLedgerByName("alpha").ID).Members, current.GetLedgerByName("alpha").Relayers)
		revoked := copyCredentials(n, names[len(names)-1])
		n.MustRun(append([]string{"certificate", "revoke"}, names...)...)
		expectAPIStatus(n, revoked, "alpha", http.StatusForbidden)
		n.RequireVerdict(ir.VerdictExecuted, n.WaitForNextID(loads[0]))
	}, "revoke the certificates of a running ledger and its relayers")

	n.RunStep(func(n *audited.Network) {
		before := n.ListProcesses()
		n.MustRun("certificate", "renew")
		n.MustRun("restart", "--rolling")
		for _, process := range before {
			if pid := n.GetPID(process.Name); pid == 0 || pid == process.PID {
				t.Errorf("%s has the process ID %d, and had %d before the restart", process.Name, pid, process.PID)
			}
		}
	}, "renew the certificates and restart every process")

	n.FinishLoads(loads...)
	var longest time.Duration
	for _, id := range loads[0].ListIDs() {
		message := n.GetMessage(id)
		longest = max(longest, message.DecidedAt.Sub(message.SavedAt))
	}
	t.Logf("the longest time from saved to executed was %s", longest.Round(time.Millisecond))
	n.RequireCleanAudit()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
