//go:build long

package operator_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func fetchPath(t *testing.T, network *testnet.Network, credentials *keys.Credentials, replica, path string) (statusCode int, body string) {
	t.Helper()
	address := network.LoadRegistry().GetProcess(replica).APIAddress
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+path, http.NoBody)
	network.RequireNoError(err)
	response, err := (&http.Transport{TLSClientConfig: credentials.ClientConfig(replica), DisableKeepAlives: true}).RoundTrip(request)
	network.RequireNoError(err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	network.RequireNoError(err)
	return response.StatusCode, string(contents)
}

func TestBackupIsCurrentAndOnlyForAdministrators(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology + "\nclients: [{name: shop}]"})
	administrator, err := network.Directory.LoadClient("admin")
	network.RequireNoError(err)
	hasAge := func(replica string) bool {
		_, metrics := fetchPath(t, network, administrator.Credentials, replica, api.MetricsPath)
		return strings.Contains(metrics, "\nhopgate_backup_age_seconds ")
	}
	path := filepath.Join(t.TempDir(), "b.backup")
	arguments := []string{"backup", "--ledger", "b", "--output", path}
	network.MustRun(append(arguments, "--dry-run")...)
	requireFailure(t, network.Run(append(arguments, "--client", "shop")...), "needs the role administrator")
	if _, err := os.Stat(path); err == nil || hasAge("b-r1") {
		t.Fatal("a dry run or a refused backup has left a file or an age")
	}
	writer, err := network.Directory.LoadClient("shop")
	network.RequireNoError(err)
	relayer, err := network.Directory.LoadProcessCredentials(network.LoadRegistry().GetLedgerByName("a").Relayers[0])
	network.RequireNoError(err)
	for _, credentials := range []*keys.Credentials{writer.Credentials, relayer} {
		if statusCode, body := fetchPath(t, network, credentials, "b-r1", netdir.BackupPath); statusCode != http.StatusForbidden {
			t.Errorf("%s got status %d and %.80q, expected 403", credentials.Identity().Name, statusCode, body)
		}
	}

	// The second backup replaces the first, and the remains of an interrupted one.
	for _, payload := range []string{"first payload", "second payload"} {
		network.MustRun("send", "--from", "a", "--to", "b", "--payload", payload, "--wait")
		network.RequireNoError(os.WriteFile(path+".partial", make([]byte, 1<<20), 0o600))
		network.MustRun(arguments...)
		network.MustRun("backup", "verify", path)
		if contents, _ := os.ReadFile(path); !strings.Contains(string(contents), payload) {
			t.Errorf("the backup lacks the executed message %q", payload)
		}
	}
	testnet.WaitUntil(t, "a replica exports the age of a backup", func() bool {
		network.MustRun(arguments...)
		return hasAge("b-r1")
	})
	requireFailure(t, network.Run("backup", "--ledger", "a", "--output", path), "is no backup of this ledger")
	requireFailure(t, network.Run("backup", "verify", "../../../internal/backup/testdata/version-1.backup"), "expected network")

	network.MustRun("down", "b-r1", "b-r2")
	requireFailure(t, network.Run(arguments...), "hopgate: ")
	network.MustRun("backup", "verify", path)
}

func TestBackupReplacesTheTargetOfASymbolicLink(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "b.backup")
	network.RequireNoError(os.Symlink(target, link))
	requireFailure(t, network.Run("backup", "--ledger", "b", "--output", link), "symbolic link without a target")
	network.MustRun("backup", "--ledger", "b", "--output", target)
	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "later payload", "--wait")
	network.MustRun("backup", "--ledger", "b", "--output", link)
	if _, err := os.Readlink(link); err != nil || !strings.Contains(testnet.ReadFile(t, target), "later payload") {
		t.Fatalf("the link is replaced (%v), or its target lacks the executed message", err)
	}
}

func TestBackupRepairsACorruptSource(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	waitUntilAllServe(t, network)
	path := filepath.Join(t.TempDir(), "b.backup")
	arguments := []string{"backup", "--ledger", "b", "--output", path, "--replica", "b-r4"}
	network.MustRun(arguments...)
	dataPaths, err := filepath.Glob(network.Directory.GetDataDirectory("b-r4") + "/*.generation/queues/*.data")
	network.RequireNoError(err)
	for _, dataPath := range dataPaths {
		file, err := os.OpenFile(dataPath, os.O_WRONLY, 0)
		network.RequireNoError(err)
		_, err = file.Write(make([]byte, len(testnet.ReadFile(t, dataPath))))
		network.RequireNoError(errors.Join(err, file.Close()))
	}
	requireFailure(t, network.Run(arguments...), "has found corrupt data")
	waitUntilAllServe(t, network)
	network.MustRun(arguments...)
}

func TestBackupOfARetiredLedgerSaysThatItCannotBeRestored(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	for ledger, isRetired := range map[string]bool{"a": false, "b": true} {
		result := network.Run("backup", "--ledger", ledger, "--output", filepath.Join(t.TempDir(), "backup"))
		testnet.RequireSubstrings(t, result.Stdout, "Saved")
		if strings.Contains(result.Stderr, "no backup of it can be restored") != isRetired {
			t.Errorf("the backup of %s printed %q, expected a warning only for a retired ledger", ledger, result.Stderr)
		}
	}
}
