package deploy

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// RotateAuthority replaces the TLS authority in the operator's directory and in the manifest, renews every
// certificate, and returns their number. No digest or signature covers the manifest's authority, so revisions,
// proofs and data stay valid. After an interruption, another call replaces everything again.
func RotateAuthority(ctx context.Context, directory netdir.Directory) (int, error) {
	manifest, err := directory.LoadManifest()
	if err != nil {
		return 0, err
	}
	current, err := directory.LoadRegistry()
	if err != nil {
		return 0, err
	}
	if err := checkStopped(ctx, directory, current); err != nil {
		return 0, err
	}
	authority, err := keys.NewAuthority()
	if err != nil {
		return 0, err
	}
	// The manifest is first, so that after an interruption no process starts with the old authority.
	manifest.Authority = string(authority.CertificatePEM())
	if err := directory.SaveManifest(manifest); err != nil {
		return 0, err
	}
	if err := authority.Save(directory.GetOperatorDirectory()); err != nil {
		return 0, err
	}
	return RenewCertificates(directory, nil, keys.DefaultValidity)
}

// checkStopped fails if a process runs from directory, or listens at its address.
func checkStopped(ctx context.Context, directory netdir.Directory, current *registry.Registry) error {
	return forEach(current.GetAllRecords().Processes, func(process registry.Process) error {
		state, err := directory.GetProcessState(process.Name)
		if err == nil && (state.PID != 0 || CheckListening(ctx, &process) == nil) {
			return ir.Errorf(ir.CodeInvalidArgument, "%s is running at %s, and would keep trusting the old authority; "+
				"run `hopgate down` on host %s first", process.Name, process.Address, process.Host)
		}
		return cmp.Or(err, ctx.Err())
	})
}

// CheckAuthority fails if a replica presents a certificate from another authority than that of directory, unless the
// certificate is older than the directory's authority. It needs no credentials, because those may have expired.
func CheckAuthority(ctx context.Context, directory netdir.Directory, current *registry.Registry) error {
	manifest, err := directory.LoadManifest()
	if err != nil {
		return err
	}
	block, _ := pem.Decode([]byte(manifest.Authority))
	if block == nil {
		return ir.Errorf(ir.CodeMalformed, "the authority in %s is not PEM", directory.GetManifestPath())
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var group errgroup.Group
	for name := range netdir.MapReplicasToLedgers(current) {
		group.Go(func() error {
			address := current.GetProcess(name).APIAddress
			leaf := fetchCertificate(ctx, address)
			if leaf == nil || leaf.Subject.CommonName != name || leaf.CheckSignatureFrom(authority) == nil ||
				leaf.NotBefore.Before(authority.NotBefore) {
				return nil
			}
			return ir.Errorf(ir.CodeUnauthorized, "%s at %s has another TLS authority than %s, and could load no "+
				"certificate from there; use the directory in which `hopgate certificate rotate-authority` ran, or a "+
				"later backup. If that process belongs to another network, stop it", name, address, directory)
		})
	}
	return group.Wait()
}

// fetchCertificate returns the unverified certificate of the server at address, or nil. It sends no data.
func fetchCertificate(ctx context.Context, address string) *x509.Certificate {
	dialer := tls.Dialer{Config: &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
}
