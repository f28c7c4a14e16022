package keys

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

var (
	serverIdentity = Identity{Name: "alpha/replica-0", Kind: KindProcess}
	clientIdentity = Identity{Name: "operator", Kind: KindClient}
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	requireSuccess(t, err)
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, identity Identity, hosts ...string) *Credentials {
	credentials, err := authority.IssueCredentials(t.TempDir(), identity, hosts...)
	requireSuccess(t, err)
	return credentials
}

// runHandshake returns the connection states of the server and the client.
func runHandshake(serverConfig, clientConfig *tls.Config) (tls.ConnectionState, tls.ConnectionState, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	if err != nil {
		return tls.ConnectionState{}, tls.ConnectionState{}, err
	}
	defer listener.Close()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return tls.ConnectionState{}, tls.ConnectionState{}, err
	}
	defer tcp.Close()
	accepted, err := listener.Accept()
	if err != nil {
		return tls.ConnectionState{}, tls.ConnectionState{}, err
	}
	server, client, serverErr := accepted.(*tls.Conn), tls.Client(tcp, clientConfig), make(chan error)
	go func() { serverErr <- errors.Join(server.Handshake(), server.Close()) }()
	_, err = io.ReadAll(client)
	err = errors.Join(err, <-serverErr)
	return server.ConnectionState(), client.ConnectionState(), err
}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	directory := t.TempDir()
	original := createAuthority(t)
	requireSuccess(t, original.Save(directory))
	loaded, err := LoadAuthority(directory)
	requireSuccess(t, err)
	server, client := issueCredentials(t, original, serverIdentity, "ledger.example", "192.0.2.1"), issueCredentials(t, loaded, clientIdentity)
	serverConfig := server.ServerConfig()
	serverConfig.Time = func() time.Time { return time.Now().Add(-48 * time.Hour) }
	serverState, clientState, err := runHandshake(serverConfig, client.ClientConfig(serverIdentity.Name))
	requireSuccess(t, err)
	for expected, state := range map[Identity]tls.ConnectionState{clientIdentity: serverState, serverIdentity: clientState} {
		if actual, err := GetPeerIdentity(state); err != nil || actual != expected {
			t.Errorf("peer is %v (%v), expected %v", actual, err, expected)
		}
	}
	for _, host := range []string{"localhost", "127.0.0.1", "ledger.example", "192.0.2.1"} {
		requireSuccess(t, clientState.PeerCertificates[0].VerifyHostname(host))
	}
}

func TestHandshakeRefusals(t *testing.T) {
	authority, other := createAuthority(t), createAuthority(t)
	server, client := issueCredentials(t, authority, serverIdentity), issueCredentials(t, authority, clientIdentity)
	foreignServer, foreignClient := issueCredentials(t, other, serverIdentity).ServerConfig(), issueCredentials(t, other, clientIdentity).ClientConfig("")
	foreignServer.ClientCAs, foreignClient.VerifyConnection = server.roots, nil
	anonymousClient, futureServer := client.ClientConfig(""), server.ServerConfig()
	anonymousClient.GetClientCertificate = nil
	futureServer.Time = func() time.Time { return time.Now().Add(2 * DefaultValidity) }
	expensiveClient := client.ClientConfig("")
	expensiveClient.CurvePreferences = []tls.CurveID{tls.CurveP521}
	for name, configs := range map[string][2]*tls.Config{
		"expensive curve":       {server.ServerConfig(), expensiveClient},
		"wrong name":            {server.ServerConfig(), client.ClientConfig("beta/replica-0")},
		"foreign server":        {foreignServer, client.ClientConfig("")},
		"foreign client":        {server.ServerConfig(), foreignClient},
		"client kind as server": {client.ServerConfig(), server.ClientConfig("")},
		"no certificate":        {server.ServerConfig(), anonymousClient},
		"expired certificate":   {futureServer, client.ClientConfig("")},
	} {
		if _, _, err := runHandshake(configs[0], configs[1]); err == nil {
			t.Errorf("%s: handshake succeeded", name)
		}
	}
	if _, err := GetPeerIdentity(tls.ConnectionState{}); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("identity without a certificate: got %v", err)
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	authority := createAuthority(t)
	server, client := issueCredentials(t, authority, serverIdentity), issueCredentials(t, authority, clientIdentity)
	serverConfig, directory := server.ServerConfig(), filepath.Dir(server.path)
	issueCertificate := func(issuer *Authority, identity Identity, validity time.Duration) Certificate {
		certificate, err := issuer.Issue(identity, validity)
		requireSuccess(t, err)
		return certificate
	}
	// Only the first replacement is valid.
	for index, replacement := range []Certificate{
		issueCertificate(authority, serverIdentity, time.Hour),
		{CertificatePEM: []byte("truncated")},
		issueCertificate(authority, Identity{Name: "other", Kind: KindProcess}, DefaultValidity),
		issueCertificate(createAuthority(t), serverIdentity, DefaultValidity),
	} {
		requireSuccess(t, replacement.Save(directory))
		_, state, err := runHandshake(serverConfig, client.ClientConfig(serverIdentity.Name))
		requireSuccess(t, err)
		if expiry := state.PeerCertificates[0].NotAfter; time.Until(expiry) > time.Hour || !expiry.Equal(server.GetExpiry()) {
			t.Errorf("replacement %d: certificate expires at %s, expected within an hour", index, expiry)
		}
	}
	if _, err := LoadCredentials(directory, authority.CertificatePEM()); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("loading a foreign certificate: got %v", err)
	}
}

func TestIssueRefusesInvalidIdentities(t *testing.T) {
	authority := createAuthority(t)
	for _, identity := range []Identity{{Name: "", Kind: KindClient}, {Name: "a", Kind: "root"}, {Name: "a\nb", Kind: KindClient}, {Name: strings.Repeat("a", maxNameSize+1), Kind: KindClient}} {
		if _, err := authority.Issue(identity, time.Hour); ir.GetCode(err) != ir.CodeInvalidArgument {
			t.Errorf("%v: got %v", identity, err)
		}
	}
}

func TestDirectoryLoadsKeysAddedLater(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	keyring, key, digest := NewDirectory(path), signature.NewPrivateKey(signature.Seed{1}), ir.Hash{2}
	if _, err := keyring.Sign(key.Public(), digest); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("signing without the key: got %v", err)
	}
	requireSuccess(t, NewDirectory(path).Save(key))
	second := signature.NewPrivateKey(signature.Seed{2})
	requireSuccess(t, NewDirectory(path).Save(second))
	for _, saved := range []signature.PrivateKey{key, second} {
		if actual, err := keyring.Sign(saved.Public(), digest); err != nil || actual != saved.Sign(digest) {
			t.Errorf("signature %x, error %v", actual, err)
		}
		information, err := os.Stat(keyring.GetKeyPath(saved.Public()))
		if err != nil || information.Mode().Perm() != 0o600 {
			t.Errorf("key file %v, error %v, expected mode 0600", information, err)
		}
	}
	if entries, _ := os.ReadDir(path); len(entries) != 2 {
		t.Errorf("directory has %d files, expected 2", len(entries))
	}
}

func TestDirectoryChecksKeyFiles(t *testing.T) {
	path := t.TempDir()
	key := signature.NewPrivateKey(signature.Seed{1})
	requireSuccess(t, NewDirectory(path).Save(key))
	keyPath := NewDirectory(path).GetKeyPath(key.Public())
	valid, err := os.ReadFile(keyPath)
	requireSuccess(t, err)
	for contents, expected := range map[string]ir.Code{
		"\ufeff" + strings.ReplaceAll(string(valid), "\n", "\r\n"): "",
		"":                           ir.CodeMalformed,
		string(valid[:len(valid)-3]): ir.CodeMalformed,
		string(bytes.Replace(valid, []byte("v1"), []byte("v2"), 1)): ir.CodeMalformed,
		string(bytes.Replace(valid, []byte("01"), []byte("02"), 1)): ir.CodeMalformed,
	} {
		requireSuccess(t, os.WriteFile(keyPath, []byte(contents), 0o600))
		if _, err := NewDirectory(path).Load(key.Public()); ir.GetCode(err) != expected {
			t.Errorf("%q: got %v, expected code %q", contents, err, expected)
		}
	}
}

func TestServerIgnoresIntermediateCertificates(t *testing.T) {
	authority, other := createAuthority(t), createAuthority(t)
	server, foreign := issueCredentials(t, authority, serverIdentity), issueCredentials(t, other, clientIdentity)
	// A verifier that reads intermediate finds a valid chain to root.
	root, serverConfig := *authority.pair.Leaf, server.ServerConfig()
	root.MaxPathLen, root.MaxPathLenZero, serverConfig.ClientCAs = -1, false, x509.NewCertPool()
	serverConfig.ClientCAs.AddCert(&root)
	foreignRoot := other.pair.Leaf
	intermediate, err := x509.CreateCertificate(nil, foreignRoot, &root, foreignRoot.PublicKey, authority.pair.PrivateKey)
	requireSuccess(t, err)
	chain := *foreign.getCertificate()
	chain.Certificate = [][]byte{chain.Certificate[0], intermediate}
	config := foreign.ClientConfig("")
	config.VerifyConnection = nil
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil }
	if _, _, err := runHandshake(serverConfig, config); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("the handshake has the error %v, expected an unknown authority", err)
	}
}
