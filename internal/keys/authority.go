package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// Names of the files that this package writes.
const (
	// AuthorityCertificateFile is the public certificate that every process and client trusts.
	AuthorityCertificateFile = "ca.pem"
	// AuthorityKeyFile is the authority's secret.
	AuthorityKeyFile = "ca.key"
	// CredentialsFile holds a certificate and its key. They share one file so that a renewal
	// replaces both atomically.
	CredentialsFile = "tls.pem"
)

const (
	secretFileMode = 0o600
	publicFileMode = 0o644
)

const (
	// DefaultValidity is the usual lifetime of an issued certificate.
	DefaultValidity = 2 * 365 * 24 * time.Hour

	authorityValidity = 10 * DefaultValidity
	// backdating lets a host whose clock is behind accept a new certificate.
	backdating = 30 * 24 * time.Hour
)

// Certificate is an issued certificate with its private key.
type Certificate struct {
	CertificatePEM, KeyPEM []byte
}

// Save writes CredentialsFile in directory. Credentials loaded from there use the new certificate
// from their next handshake.
func (c Certificate) Save(directory string) error {
	return atomicfile.Write(filepath.Join(directory, CredentialsFile), slices.Concat(c.CertificatePEM, c.KeyPEM), secretFileMode)
}

// Authority issues the certificates of one network. It is safe for concurrent use.
type Authority struct {
	encoded Certificate
	pair    tls.Certificate
}

// NewAuthority returns an authority with a new random key.
func NewAuthority() (*Authority, error) {
	encoded, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Hopgate authority " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(encoded.CertificatePEM, encoded.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse the new authority: %w", err)
	}
	return &Authority{encoded: encoded, pair: pair}, nil
}

// LoadAuthority reads the authority that Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, AuthorityCertificateFile), filepath.Join(directory, AuthorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority from %s: %w", directory, err)
	}
	encoded, err := encodeCertificate(pair.Leaf.Raw, pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return &Authority{encoded: encoded, pair: pair}, nil
}

// Save writes AuthorityKeyFile and AuthorityCertificateFile in directory.
func (a *Authority) Save(directory string) error {
	if err := atomicfile.Write(filepath.Join(directory, AuthorityKeyFile), a.encoded.KeyPEM, secretFileMode); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, AuthorityCertificateFile), a.encoded.CertificatePEM, publicFileMode)
}

// CertificatePEM returns the authority's public certificate.
func (a *Authority) CertificatePEM() []byte { return slices.Clone(a.encoded.CertificatePEM) }

// Issue returns a certificate for identity with a new key, which expires after validity. A process's
// certificate also names the loopback addresses and hosts (DNS names or IP addresses), for HTTP
// clients that verify a host instead of an identity.
func (a *Authority) Issue(identity Identity, validity time.Duration, hosts ...string) (Certificate, error) {
	if err := identity.validate(); err != nil {
		return Certificate{}, err
	}
	if validity <= 0 {
		return Certificate{}, ir.Errorf(ir.CodeInvalidArgument, "certificate validity is %s, expected a positive duration", validity)
	}
	template := &x509.Certificate{
		Subject:               identity.toSubject(),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if identity.Kind == KindProcess {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
			if address := net.ParseIP(host); address != nil {
				template.IPAddresses = append(template.IPAddresses, address)
			} else if host != "" {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	return createCertificate(template, validity, &a.pair)
}

// IssueCredentials is Issue with DefaultValidity, then Save and LoadCredentials in directory.
func (a *Authority) IssueCredentials(directory string, identity Identity, hosts ...string) (*Credentials, error) {
	certificate, err := a.Issue(identity, DefaultValidity, hosts...)
	if err != nil {
		return nil, err
	}
	if err := certificate.Save(directory); err != nil {
		return nil, err
	}
	return LoadCredentials(directory, a.encoded.CertificatePEM)
}

// createCertificate self-signs if issuer is nil.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (Certificate, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Certificate{}, fmt.Errorf("generate a TLS key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(validity)
	signed, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	if err != nil {
		return Certificate{}, fmt.Errorf("sign the certificate of %q: %w", template.Subject.CommonName, err)
	}
	return encodeCertificate(signed, private)
}

func encodeCertificate(certificate []byte, privateKey any) (Certificate, error) {
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return Certificate{}, fmt.Errorf("encode a TLS key: %w", err)
	}
	return Certificate{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, nil
}
