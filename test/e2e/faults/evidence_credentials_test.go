package faults_test

import (
	"crypto/tls"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// isCertificateRefused reports whether the server at address answers config's certificate with an
// alert within timeout. In TLS 1.3 that alert follows the client's handshake.
func isCertificateRefused(t *testing.T, address string, config *tls.Config, timeout time.Duration) bool {
	t.Helper()
	connection, err := tls.Dial("tcp", address, config)
	if err == nil {
		defer connection.Close()
		requireNoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
		_, err = connection.Read(make([]byte, 1))
	}
	return err != nil && strings.Contains(err.Error(), "remote error: tls:") && strings.Contains(err.Error(), "certificate")
}

// expectForeignCertificateRefused presents a member's name, certified by another authority, to the
// ports of a replica and of a relayer.
func expectForeignCertificateRefused(t *testing.T, network *testnet.Network) {
	authority, err := keys.NewAuthority()
	requireNoError(t, err)
	issued, err := authority.Issue(keys.Identity{Name: netdir.OperatorTool, Kind: keys.KindProcess}, time.Hour)
	requireNoError(t, err)
	foreign, err := tls.X509KeyPair(issued.CertificatePEM, issued.KeyPEM)
	requireNoError(t, err)
	genuine, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	requireNoError(t, err)

	current := network.LoadRegistry()
	replica, relayer := current.GetProcess("b-r1"), current.GetProcess(current.GetLedgerByName("b").Relayers[0])
	for address, name := range map[string]string{replica.Address: replica.Name, replica.APIAddress: replica.Name, relayer.Address: relayer.Name} {
		if isCertificateRefused(t, address, genuine.ClientConfig(name), 200*time.Millisecond) {
			t.Errorf("%s at %s refused the network's own certificate", name, address)
		}
		config := genuine.ClientConfig(name).Clone()
		config.ClientSessionCache = nil
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign, nil }
		if !isCertificateRefused(t, address, config, time.Minute) {
			t.Errorf("%s at %s did not refuse a certificate of another authority", name, address)
		}
	}
}

// singleKeyring signs with one key, whichever is asked for.
type singleKeyring struct{ key signature.PrivateKey }

func (k singleKeyring) Sign(_ ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	return k.key.Sign(digest), nil
}

// expectClientConfined checks that a registered client can send only as itself, and cannot revise the registry.
func expectClientConfined(t *testing.T, network *testnet.Network) {
	const name = "tenant"
	network.MustRun("client", "add", name)
	secrets, err := network.Directory.LoadClient(name)
	requireNoError(t, err)
	tenant, err := client.Open(string(network.Directory), client.Options{Name: name})
	requireNoError(t, err)
	defer tenant.Close()
	current := network.LoadRegistry()

	for sender, expected := range map[string]ir.Code{name: "", netdir.DefaultClient: ir.CodeInvalidSignature, "stranger": ir.CodeUnauthorized} {
		transaction := ir.ClientTransaction{
			Ledger: current.GetLedgerByName("a").ID, Sender: sender, Sequence: 1, ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
			Operations: []ir.Operation{&ir.Send{Destination: current.GetLedgerByName("b").ID, Application: client.DefaultApplication}},
		}
		digest, _ := transaction.Hash(current.Network())
		transaction.Signature = secrets.Key.Sign(digest)
		if _, err := tenant.SubmitTransaction(t.Context(), "a", transaction.Encode()); ir.GetCode(err) != expected {
			t.Errorf("a send as %s gave %v, expected code %q", sender, err, expected)
		}
	}

	promoted := registry.Client{Name: name, Key: secrets.Key.Public(), Administrator: true}
	signed, err := current.SignRevision("promote a client", registry.Records{Clients: []registry.Client{promoted}}, singleKeyring{secrets.Key})
	requireNoError(t, err)
	administrator, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer administrator.Close()
	for submitter, expectedText := range map[*client.Client]string{tenant: "needs the role", administrator: "operators"} {
		_, err := submitter.SubmitTransaction(t.Context(), "a", (&ir.RevisionTransaction{Revision: signed}).Encode())
		if ir.GetCode(err) != ir.CodeUnauthorized || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("a revision from %s gave %v, expected unauthorized with %q", submitter.Name(), err, expectedText)
		}
	}
	testnet.WaitUntil(t, "a logs the refused revision", func() bool {
		return slices.ContainsFunc(testnet.RunJSON[client.Refusal](network, "refusals", "--ledger", "a"), func(entry client.Refusal) bool {
			return entry.Code == ir.CodeUnauthorized && strings.Contains(entry.Detail, "operators")
		})
	})
	overview, err := tenant.GetOverview(t.Context(), "a")
	requireNoError(t, err)
	if overview.Revision != current.Revision() {
		t.Errorf("a has revision %d, expected %d", overview.Revision, current.Revision())
	}
}
