//go:build long

package registry_test

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const rotationTopology = `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 0}
  - {name: beta, replicas: 4, finality_delay_ms: 0}
links:
  - {between: [alpha, beta], protocol: light_client}
`

// executeMessage sends a message from alpha to beta and returns its ID once it has executed.
func executeMessage(n *audited.Network) ir.MessageID {
	n.T.Helper()
	id := n.SendMessage("alpha", client.Message{Destination: "beta"})
	n.RequireVerdict(ir.VerdictExecuted, id)
	return id
}

// fetchVerifiedProof returns the binary proof of an executed message, which verifies from the manifest.
func fetchVerifiedProof(n *audited.Network, id ir.MessageID, flags ...string) string {
	n.T.Helper()
	proof := n.MustRun(append([]string{"proof", n.Client.FormatMessageID(id), "--format", "binary"}, flags...)...)
	n.VerifyOffline(testnet.WriteFile(n.T, "proof.bin", proof), ir.VerdictExecuted)
	return proof
}

func TestProofSizeDoesNotFollowTheRegistrysHistory(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, rotationTopology)
	first := executeMessage(n)
	initialSize := len(fetchVerifiedProof(n, first))
	requireShortProof := func(id ir.MessageID, maxGrowth int, flags ...string) {
		t.Helper()
		proof := fetchVerifiedProof(n, id, flags...)
		t.Logf("the proof has %d B, and had %d B at revision 0", len(proof), initialSize)
		if hasName := strings.Contains(proof, "customer-"); hasName || len(proof) > initialSize+maxGrowth {
			t.Fatalf("the proof grew by more than %d B, or names another client (%t)", maxGrowth, hasName)
		}
	}
	for index := range 40 {
		n.MustRun("client", "add", fmt.Sprint("customer-", index))
	}
	second := executeMessage(n)
	requireShortProof(second, 200)

	for range 10 {
		n.MustRun("profile", "rotate", "--ledger", "beta")
	}
	third, archive := executeMessage(n), t.TempDir()
	n.MustRun("archive", "--output", archive)
	for _, id := range []ir.MessageID{first, second, third} {
		requireShortProof(id, 800)
		requireShortProof(id, 800, "--archive", archive)
	}
}

func TestOperatorKeyRotates(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, rotationTopology)
	load := n.StartLoad("beta", "alpha")
	n.MustRun("profile", "rotate", "--ledger", "alpha")
	earlier := executeMessage(n)
	savedProof := n.SaveProof(earlier)
	oldKey, err := n.Directory.GetOperatorKeyring().Load(n.LoadRegistry().Records().Operators.Keys[0])
	n.RequireNoError(err)

	for range 2 {
		n.MustRun("registry", "rotate-operator")
		n.MustRun("profile", "rotate", "--ledger", "beta")
	}
	signed, err := n.LoadRegistry().SignRevision("by the old key", registry.Records{}, fixedKey{oldKey})
	n.RequireNoError(err)
	for _, ledger := range []string{"alpha", "beta"} {
		_, err := n.Client.SubmitTransaction(t.Context(), ledger, (&ir.RevisionTransaction{Revision: signed}).Encode())
		if ir.GetCode(err) != ir.CodeUnauthorized {
			t.Fatalf("%s answers a revision by the replaced key with %v, expected %s", ledger, err, ir.CodeUnauthorized)
		}
	}
	for _, path := range []string{savedProof, n.SaveProof(earlier), n.SaveProof(executeMessage(n))} {
		n.VerifyOffline(path, ir.VerdictExecuted)
		n.MustRun("verify", path)
	}
	n.FinishLoads(load)
	n.RequireCleanAudit()
}

// fixedKey is a keyring that signs with one key, whichever is asked for.
type fixedKey struct{ key signature.PrivateKey }

func (k fixedKey) Sign(_ ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	return k.key.Sign(digest), nil
}

func TestClientKeepsItsNameAndBalanceAcrossRotations(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, rotationTopology)
	callLending := func(ledger, input string, flags ...string) []string {
		return append([]string{"call", "--ledger", ledger, "--app", "lending", "--input", input}, flags...)
	}
	borrow := func(bundle string) []string {
		input := `{"method":"borrow","ledger":"beta","collateral":300,"amount":100}`
		return callLending("alpha", input, "--wait", "--dir", bundle, "--client", "shop")
	}
	readBalance := func(bundle string) []string {
		return []string{
			"query", "--ledger", "alpha", "--app", "lending", "--input", `{"method":"balance","account":"shop"}`,
			"--dir", bundle, "--client", "shop",
		}
	}
	// spendWithNewBundle spends 300 with shop's current keys, and returns their bundle.
	spendWithNewBundle := func(expectedBalance string) string {
		t.Helper()
		bundle := filepath.Join(t.TempDir(), "shop")
		n.MustRun("bundle", "--client", "shop", "--output", bundle)
		n.MustRun(borrow(bundle)...)
		if balance := strings.TrimSpace(n.MustRun(readBalance(bundle)...)); balance != expectedBalance {
			t.Fatalf("the balance is %s, expected %s", balance, expectedBalance)
		}
		return bundle
	}
	n.MustRun("client", "add", "shop")
	n.MustRun(callLending("alpha", `{"method":"mint","account":"shop","amount":1000}`)...)
	n.MustRun(callLending("beta", `{"method":"fund","amount":5000}`)...)
	n.MustRun(callLending("beta", `{"method":"set_price","ledger":"alpha","price":1000}`)...)
	replaced := spendWithNewBundle("700")
	replacedSecrets, err := n.Directory.LoadClient("shop")
	n.RequireNoError(err)

	n.MustRun("client", "rotate", "shop")
	stolen := spendWithNewBundle("400")
	n.MustRun("client", "revoke", "shop")
	n.RequireFailure(1, "revoked", borrow(stolen)...)
	n.MustRun("client", "rotate", "shop")
	n.MustRun("certificate", "renew", "shop")
	for _, bundle := range []string{replaced, stolen} {
		n.RequireFailure(1, "was replaced", borrow(bundle)...)
		n.RequireFailure(1, "was replaced", readBalance(bundle)...)
	}
	requireRefusedSigningKey(n, "shop", replacedSecrets.Key)
	spendWithNewBundle("100")
}

// requireRefusedSigningKey checks that key signs nothing for a client, even with its current certificate.
func requireRefusedSigningKey(n *audited.Network, name string, key signature.PrivateKey) {
	n.T.Helper()
	secrets, err := n.Directory.LoadClient(name)
	n.RequireNoError(err)
	connection := client.New(client.Config{
		Options: client.Options{Name: name}, Registry: n.LoadRegistry(),
		Key: key, NewTLSConfig: secrets.Credentials.ClientConfig,
	})
	defer connection.Close()
	_, err = connection.Send(n.T.Context(), "alpha", client.Message{Destination: "beta"})
	if ir.GetCode(err) != ir.CodeInvalidSignature {
		n.T.Errorf("a send with the replaced key gives %v, expected %s", err, ir.CodeInvalidSignature)
	}
}

func TestRegistryChangeWaitsForTheSequencer(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, rotationTopology)
	n.MustRun("down", "alpha")
	n.RequireFailure(1, "the sequencer alpha, which orders", "client", "add", "early", "--timeout", "1s")

	change := n.NewCommand(t.Context(), "client", "add", "shop", "--timeout", "5m")
	pipe, err := change.StderrPipe()
	n.RequireNoError(err)
	n.RequireNoError(change.Start())
	stderr := bufio.NewReader(pipe)
	if line, err := stderr.ReadString('\n'); !strings.Contains(line, "Waiting up to 5m0s for the sequencer alpha") {
		t.Fatalf("the command printed %q (%v), expected that it waits", line, err)
	}
	n.MustRun("up", "alpha")
	output, err := io.ReadAll(stderr)
	n.RequireNoError(err)
	if err := change.Wait(); err != nil {
		t.Fatalf("the command ended with %v: %s", err, output)
	}
	n.MustRun("send", "--client", "shop", "--from", "alpha", "--to", "beta", "--payload", "x", "--wait")
}
