package keys

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Credentials is one identity's certificate and the authority that it trusts. It is safe for
// concurrent use.
type Credentials struct {
	path  string
	roots *x509.CertPool

	mutex    sync.Mutex
	contents []byte // of the file from which current was parsed
	current  *tls.Certificate
	identity Identity // of current
}

// LoadCredentials reads CredentialsFile in directory and checks that an authority in authorityPEM
// issued it. Each handshake reads the file again; if it has become unreadable or invalid, or names
// another identity, the last valid certificate stays in use.
func LoadCredentials(directory string, authorityPEM []byte) (*Credentials, error) {
	credentials := &Credentials{path: filepath.Join(directory, CredentialsFile), roots: x509.NewCertPool()}
	if !credentials.roots.AppendCertsFromPEM(authorityPEM) {
		return nil, ir.Errorf(ir.CodeMalformed, "authority certificate is not PEM; expected the contents of %s", AuthorityCertificateFile)
	}
	if err := credentials.reloadCertificate(); err != nil {
		return nil, fmt.Errorf("load TLS credentials from %s: %w", credentials.path, err)
	}
	return credentials, nil
}

// Identity returns the subject of the certificate that was last loaded. Only its Generation can change.
func (c *Credentials) Identity() Identity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.identity
}

// GetExpiry returns the time at which the current certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.getCertificate().Leaf.NotAfter }

func (c *Credentials) reloadCertificate() error {
	contents, err := os.ReadFile(c.path)
	if err != nil || c.current != nil && bytes.Equal(contents, c.contents) {
		return err
	}
	pair, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	identity, err := c.verifyCertificate(pair.Leaf, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	if c.current != nil && (identity.Name != c.identity.Name || identity.Kind != c.identity.Kind) {
		return ir.Errorf(ir.CodeUnauthorized, "certificate is for %v, expected %v", identity, c.identity)
	}
	c.contents = contents
	c.current = &pair
	c.identity = identity
	return nil
}

func (c *Credentials) getCertificate() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.reloadCertificate() // On error the last valid certificate stays in use.
	return c.current
}

// NewExpiryError returns the error for an expired certificate that the authority has signed.
func NewExpiryError(certificate *x509.Certificate) error {
	return ir.Errorf(ir.CodeUnauthorized,
		"certificate of %[1]q has expired; run `hopgate certificate renew %[1]s` in the operator's directory",
		certificate.Subject.CommonName)
}

func (c *Credentials) verifyCertificate(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	options := x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{usage}}
	if _, err := certificate.Verify(options); err != nil {
		// The name goes into a command only if the authority has signed it.
		options.CurrentTime = certificate.NotAfter
		if _, errAtExpiry := certificate.Verify(options); errAtExpiry == nil && time.Now().After(certificate.NotAfter) {
			return Identity{}, NewExpiryError(certificate)
		}
		return Identity{}, ir.Errorf(ir.CodeUnauthorized, "certificate of %q is not valid in this network; issue a new one from its authority: %v",
			certificate.Subject.CommonName, err)
	}
	return parseIdentity(certificate)
}

// ServerConfig returns a new TLS 1.3 configuration that requires a client certificate of any Kind
// from the authority.
func (c *Credentials) ServerConfig() *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The other curves cost several times the processor time, at the choice of an unauthenticated peer.
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
		ClientAuth:             tls.RequireAnyClientCert,
		ClientCAs:              c.roots,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getCertificate(), nil },
	}
	// The authority issues no intermediate certificates. The default verification would check up to 100
	// signatures among those that the peer sends.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: config.ClientCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
		if config.Time != nil {
			options.CurrentTime = config.Time()
		}
		_, err := state.PeerCertificates[0].Verify(options) // RequireAnyClientCert has refused an empty chain.
		return err
	}
	return config
}

// ClientConfig returns a new TLS 1.3 configuration that accepts only the process expectedPeerName,
// at any address. An empty expectedPeerName accepts every process of the network.
func (c *Credentials) ClientConfig(expectedPeerName string) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getCertificate(), nil },
		// VerifyConnection replaces the default check of the host name, and verifies the chain itself.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			// crypto/tls refuses a server without a certificate before this call.
			peer, err := c.verifyCertificate(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth)
			if err == nil && expectedPeerName != "" && peer.Name != expectedPeerName {
				return ir.Errorf(ir.CodeUnauthorized, "server is %q, expected %q; check its address", peer.Name, expectedPeerName)
			}
			return err
		},
	}
}
