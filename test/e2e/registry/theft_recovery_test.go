//go:build long

package registry_test

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func requireCommandFailure(t *testing.T, result testnet.Result, expectedText string) {
	t.Helper()
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, expectedText) {
		t.Fatalf("got %+v, expected exit status 1 and %q", result, expectedText)
	}
}

func executeOnBeta(n *testnet.Network, flags ...string) (id string) {
	arguments := append([]string{"send", "--from", "alpha", "--to", "beta", "--payload", "text", "--wait"}, flags...)
	return testnet.RunJSON[client.Status](n, arguments...)[0].ID
}

func TestRotatedAuthorityCannotConnect(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: rotationTopology})
	// connect presents a new certificate of authority, and trusts the network's current one.
	connect := func(authority *keys.Authority, identity keys.Identity) error {
		issued, err := authority.Issue(identity, keys.DefaultValidity)
		requireNoError(t, err)
		pair, err := tls.X509KeyPair(issued.CertificatePEM, issued.KeyPEM)
		requireNoError(t, err)
		current, err := n.Directory.LoadClient("")
		requireNoError(t, err)
		config := current.Credentials.ClientConfig("alpha-r1")
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		caller := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		response, err := caller.Get("https://" + n.LoadRegistry().GetProcess("alpha-r1").APIAddress + netdir.StatusPath)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	expectAccess := func(authority *keys.Authority, isExpected bool) {
		t.Helper()
		for name, kind := range map[string]keys.Kind{"admin": keys.KindClient, "alpha-r2": keys.KindProcess} {
			if err := connect(authority, keys.Identity{Name: name, Kind: kind}); (err == nil) != isExpected {
				t.Fatalf("a connection as %s has the error %v, expected access: %t", name, err, isExpected)
			}
		}
	}
	stolen, err := n.Directory.LoadAuthority()
	requireNoError(t, err)
	before := executeOnBeta(n)
	oldBundle, newBundle := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	n.MustRun("bundle", "--client", "admin", "--output", oldBundle)
	n.MustRun("registry", "rotate-operator")
	expectAccess(stolen, true)

	requireCommandFailure(t, n.Run("certificate", "rotate-authority"), "hopgate down")
	requireCommandFailure(t, n.Run("certificate", "rotate-authority", "--dir", oldBundle), "operator keys")
	n.MustRun("down")
	n.MustRun("certificate", "rotate-authority")
	n.MustRun("bundle", "--client", "admin", "--output", newBundle)
	n.MustRun("up")
	replacement, err := n.Directory.LoadAuthority()
	requireNoError(t, err)
	expectAccess(replacement, true)
	expectAccess(stolen, false)
	for _, id := range []string{before, executeOnBeta(n, "--dir", newBundle)} {
		proof := testnet.WriteFile(t, "proof.json", n.MustRun("proof", id))
		n.MustRun("verify", proof, "--manifest", netdir.Directory(oldBundle).GetManifestPath())
	}
}

func TestRevocationOfValidatorsIncludesTheirLinksSigners(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: restoreTopology})
	expectRevoked := func(linkIndex int, isExpected bool) {
		t.Helper()
		current := n.LoadRegistry()
		for _, keySet := range current.GetProfile(current.Records().Links[linkIndex].ID).KeySets {
			if isRevoked := keySet.GetEpoch(1).Revoked; isRevoked != isExpected {
				t.Fatalf("epoch 1 of %s is revoked: %t, expected %t", keySet.Name, isRevoked, isExpected)
			}
		}
	}
	const committeeIndex, optimisticIndex = 0, 1
	executeOnBeta(n)
	n.MustRun("profile", "revoke", "--ledger", "alpha")
	expectRevoked(committeeIndex, true)
	expectRevoked(optimisticIndex, false)
	n.MustRun("profile", "revoke", "hub-validators", "--epoch", "1")
	expectRevoked(optimisticIndex, true)
	executeOnBeta(n)
}

func TestSequencerIsRestoredBeforeItStarts(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: restoreTopology})
	n.MustRun("down", "alpha", "beta")
	requireCommandFailure(t, n.Run("ledger", "restore", "alpha"), "beta is unreachable")
	n.MustRun("up", "beta")
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up", "alpha")
	n.MustRun("registry", "resume")
	testnet.WaitUntil(t, "alpha runs its next incarnation", func() bool {
		return strings.Contains(n.Run("ledger", "losses", "alpha").Stdout, "alpha/beta/inbox")
	})
}

// restoreTopology has one path from alpha to beta, over all three protocols. alpha orders the revisions.
const restoreTopology = `
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 5, finality_delay_ms: 100}
  - {name: hub, replicas: 4, finality_delay_ms: 100}
  - {name: transit, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, transit], protocol: optimistic, challenge_window_ms: 1000}
  - {between: [transit, beta], protocol: light_client}
`
