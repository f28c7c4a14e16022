//go:build long

package diagnosis_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// waitForCauses waits until the findings that need a repair have exactly the expected causes, which are sorted.
func waitForCauses(t *testing.T, network *testnet.Network, expected ...health.Cause) {
	t.Helper()
	testnet.WaitUntil(t, "health has the expected causes", func() bool {
		var causes []health.Cause
		output := network.Run("health", "--json").Stdout
		for line := range strings.Lines(output) {
			var finding health.Finding
			network.RequireNoError(json.Unmarshal([]byte(line), &finding))
			if finding.Condition != health.OK {
				causes = append(causes, finding.Cause)
			}
		}
		causes = slices.Compact(slices.Sorted(slices.Values(causes)))
		t.Logf("the causes are %v, expected %v", causes, expected)
		return output != "" && slices.Equal(causes, expected)
	})
}

// startFromBundle returns the operator's directory, and the bundle from which its processes run.
func startFromBundle(t *testing.T) (operator, host *testnet.Network) {
	t.Helper()
	operator = initPair(t, "protocol: light_client")
	host = testnet.New(t, "")
	operator.MustRun("bundle", "--host", "local", "--output", string(host.Directory))
	host.MustRun("up")
	operator.MustRun("ledger", "first-start")
	host.MustRun("up")
	return operator, host
}

func installSecrets(operator, host *testnet.Network, names ...string) {
	for _, name := range names {
		destination := host.Directory.GetProcessDirectory(name)
		host.RequireNoError(os.RemoveAll(destination))
		host.RequireNoError(os.CopyFS(destination, os.DirFS(operator.Directory.GetProcessDirectory(name))))
	}
}

func TestMissingActiveKeyIsReported(t *testing.T) {
	t.Parallel()
	operator, host := startFromBundle(t)
	operator.MustRun("profile", "revoke", "--ledger", "a")
	installSecrets(operator, host, "a-r1", "a-r2", "a-r3")
	waitForCauses(t, operator, "key_missing")
	requireResult(t, operator.Run("health", "--strict"), 1, "a-r4 lacks its signing key of a-validators epoch 2")
	requireResult(t, host.Run("restart", "--rolling", "a-r1"), 1, "a-r4 (it lacks its active signing key")
	installSecrets(operator, host, "a-r4")
	waitForCauses(t, operator)
}

func TestMissingStagedKeyPreventsTheActivation(t *testing.T) {
	t.Parallel()
	operator, host := startFromBundle(t)
	operator.MustRun("profile", "rotate", "--ledger", "a", "--no-activate")
	installSecrets(operator, host, "a-r1", "a-r2", "a-r3")
	requireResult(t, operator.Run("registry", "resume", "--keys-installed"), 1, "a-r4 lacks its signing key")
	installSecrets(operator, host, "a-r4")
	operator.MustRun("registry", "resume", "--keys-installed")
}

func TestRevokedCertificateIsNoPartition(t *testing.T) {
	t.Parallel()
	operator, host := startFromBundle(t)
	operator.MustRun("certificate", "revoke", "relayer-1", "b-r4")
	waitForCauses(t, operator, "certificate_revoked")
	installSecrets(operator, host, "relayer-1", "b-r4")
	waitForCauses(t, operator)
}

func TestExpiredCertificateFileIsReportedBeforeARestart(t *testing.T) {
	t.Parallel()
	network := startPair(t, "protocol: light_client")
	authority, err := network.Directory.LoadAuthority()
	network.RequireNoError(err)
	staging, identity := t.TempDir(), keys.Identity{Name: "a-r2", Kind: keys.KindProcess}
	network.RequireNoError(netdir.IssueCertificate(authority, staging, identity, time.Second, ""))
	testnet.WaitUntil(t, "the certificate has expired", func() bool {
		_, err := keys.LoadCredentials(staging, authority.CertificatePEM())
		return err != nil
	})
	network.RequireNoError(os.Rename(filepath.Join(staging, keys.CredentialsFile),
		filepath.Join(network.Directory.GetProcessDirectory("a-r2"), keys.CredentialsFile)))
	waitForCauses(t, network, "certificate_invalid")
	network.MustRun("certificate", "renew", "a-r2")
	waitForCauses(t, network)
}

func TestStagedKeysAreCheckedWithoutTheDefaultClient(t *testing.T) {
	t.Parallel()
	operator, _ := startFromBundle(t)
	operator.MustRun("client", "add", "operations", "--administrator")
	operator.MustRun("client", "revoke", netdir.DefaultClient)
	operator.MustRun("profile", "rotate", "--ledger", "a", "--no-activate")
	requireResult(t, operator.Run("registry", "resume", "--keys-installed"), 1, "a-r4 lacks its signing key")
}
