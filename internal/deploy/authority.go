package deploy

import (
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// RotateAuthority replaces the TLS authority in the operator's directory and in the manifest, renews every
// certificate, and returns their number. No digest or signature covers the manifest's authority, so revisions,
// proofs and data stay valid. After an interruption, another call replaces everything again.
func RotateAuthority(directory netdir.Directory) (int, error) {
	manifest, err := directory.LoadManifest()
	if err != nil {
		return 0, err
	}
	current, err := directory.LoadRegistry()
	if err != nil {
		return 0, err
	}
	for _, process := range current.Records().Processes {
		state, err := directory.GetProcessState(process.Name)
		if err != nil {
			return 0, err
		}
		if state.PID != 0 {
			return 0, ir.Errorf(ir.CodeInvalidArgument,
				"%s is running, and would keep trusting the old authority; run `hopgate down` first", process.Name)
		}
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
