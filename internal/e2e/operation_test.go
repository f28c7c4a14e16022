package e2e_test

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
	"github.com/fallowmere/hopgate/ir"
)

// copyCredentials returns the current credentials of a process, which later changes do not affect.
func (n *auditedNetwork) copyCredentials(name string) *keys.Credentials {
	directory := n.t.TempDir()
	requireNoError(n.t, os.CopyFS(directory, os.DirFS(n.Directory.GetProcessDirectory(name))))
	manifest, err := n.Directory.LoadManifest()
	requireNoError(n.t, err)
	credentials, err := keys.LoadCredentials(directory, []byte(manifest.Authority))
	requireNoError(n.t, err)
	return credentials
}

// expectAPIStatus waits until the leader of a ledger answers credentials with the HTTP status expected.
func (n *auditedNetwork) expectAPIStatus(credentials *keys.Credentials, ledgerName string, expected int) {
	replica := n.LoadRegistry().GetProcess(n.WaitForLeader(ledgerName))
	transport := &http.Transport{TLSClientConfig: credentials.ClientConfig(replica.Name), DisableKeepAlives: true}
	testnet.WaitUntil(n.t, replica.Name+" answers "+http.StatusText(expected), func() bool {
		response, err := (&http.Client{Transport: transport}).Get("https://" + replica.APIAddress + netdir.StatusPath)
		requireNoError(n.t, err)
		defer response.Body.Close()
		return response.StatusCode == expected
	})
}

func TestOperationUnderLoad(t *testing.T) {
	t.Parallel()
	n := startAuditedNetwork(t, auditedTopology)
	loads := []*auditedLoad{n.startLoad("alpha", "beta"), n.startLoad("hub", "bypass")}
	n.requireVerdict(ir.VerdictExecuted, n.waitForNextID(loads[0]))

	n.runStep(func(n *auditedNetwork) {
		name, before := n.WaitForLeader("hub"), n.LoadRegistry()
		replaced := n.copyCredentials(name)
		n.expectAPIStatus(replaced, "alpha", http.StatusOK)
		n.MustRun("replica", "replace", name)
		n.expectAPIStatus(replaced, "alpha", http.StatusForbidden)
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
		n.requireFailure(1, "a replacement needs 3", "replica", "replace", name)
		n.requireVerdict(ir.VerdictExecuted, n.waitForNextID(loads[1]))
		n.MustRun("up")
	}, "replace the hub's leader")

	n.runStep(func(n *auditedNetwork) {
		current := n.LoadRegistry()
		names := slices.Concat(current.GetValidators(current.GetLedgerByName("alpha").ID).Members, current.GetLedgerByName("alpha").Relayers)
		revoked := n.copyCredentials(names[len(names)-1])
		n.MustRun(append([]string{"certificate", "revoke"}, names...)...)
		n.expectAPIStatus(revoked, "alpha", http.StatusForbidden)
		n.requireVerdict(ir.VerdictExecuted, n.waitForNextID(loads[0]))
	}, "revoke the certificates of a running ledger and its relayers")

	n.runStep(func(n *auditedNetwork) {
		before := n.ListProcesses()
		n.MustRun("certificate", "renew")
		n.MustRun("restart", "--rolling")
		for _, process := range before {
			if pid := n.GetPID(process.Name); pid == 0 || pid == process.PID {
				t.Errorf("%s has the process ID %d, and had %d before the restart", process.Name, pid, process.PID)
			}
		}
	}, "renew the certificates and restart every process")

	n.finishLoads(loads...)
	var longest time.Duration
	for _, id := range loads[0].listIDs() {
		message := n.getMessage(id)
		longest = max(longest, message.decidedAt.Sub(message.savedAt))
	}
	t.Logf("the longest time from saved to executed was %s", longest.Round(time.Millisecond))
	n.requireCleanAudit()
}
