// Package keys is a network's certificate authority, its mutual TLS credentials and its signing
// key files.
package keys

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// Kind says which interfaces the holder of a certificate may use.
type Kind string

const (
	// KindProcess is a member of the network. It may serve and may use the actor transport.
	KindProcess Kind = "process"
	// KindClient may only call the API.
	KindClient Kind = "client"
)

// maxNameSize leaves space for a role and an index beside a ledger's name.
const maxNameSize = 4 * ir.MaxNameSize

// Identity is the subject of a certificate.
type Identity struct {
	// Name is the common name.
	Name string
	// Kind is the organizational unit.
	Kind Kind
	// Generation is the serial number attribute, which is absent for 0. See CheckGeneration.
	Generation uint32
}

// CheckGeneration fails for a process whose certificate is below minGeneration, the generation in
// its registry record. A higher one passes, because the caller's registry may lag.
func (i Identity) CheckGeneration(minGeneration uint32) *ir.Error {
	if i.Kind == KindProcess && i.Generation < minGeneration {
		return ir.Errorf(ir.CodeUnauthorized, "the certificate of %q is revoked: it has generation %d, expected at least %d; install the process's current bundle",
			i.Name, i.Generation, minGeneration)
	}
	return nil
}

func (i Identity) toSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{string(i.Kind)}}
	if i.Generation > 0 {
		subject.SerialNumber = strconv.FormatUint(uint64(i.Generation), 10)
	}
	return subject
}

func (i Identity) validate() error {
	if i.Kind != KindProcess && i.Kind != KindClient {
		return ir.Errorf(ir.CodeInvalidArgument, "identity kind is %q, expected %q or %q", i.Kind, KindProcess, KindClient)
	}
	if i.Name == "" || len(i.Name) > maxNameSize || strings.ContainsFunc(i.Name, func(r rune) bool { return r < ' ' || r > '~' }) {
		return ir.Errorf(ir.CodeInvalidArgument, "identity name is %q, expected 1 to %d printable ASCII characters", i.Name, maxNameSize)
	}
	return nil
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	generation, err := strconv.ParseUint(cmp.Or(subject.SerialNumber, "0"), 10, 32)
	if err != nil {
		return Identity{}, ir.Errorf(ir.CodeUnauthorized, "certificate has the generation %q, expected a 32-bit unsigned integer",
			subject.SerialNumber)
	}
	identity := Identity{
		Name:       subject.CommonName,
		Kind:       Kind(strings.Join(subject.OrganizationalUnit, ",")),
		Generation: uint32(generation),
	}
	if err := identity.validate(); err != nil {
		return Identity{}, ir.Errorf(ir.CodeUnauthorized, "certificate has no Hopgate identity: %s",
			ir.AsError(err, ir.CodeInternal).Detail)
	}
	return identity, nil
}

// GetPeerIdentity returns the identity of the peer of a connection whose handshake was made with
// Credentials.ServerConfig or Credentials.ClientConfig.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, ir.Errorf(ir.CodeUnauthorized, "peer presented no certificate; connect with one that this network's authority issued")
	}
	return parseIdentity(state.PeerCertificates[0])
}
