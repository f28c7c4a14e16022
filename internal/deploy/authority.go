package deploy

import (
	"cmp"
	"context"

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
	return forEach(current.Records().Processes, func(process registry.Process) error {
		state, err := directory.GetProcessState(process.Name)
		if err == nil && (state.PID != 0 || CheckListening(ctx, &process) == nil) {
			return ir.Errorf(ir.CodeInvalidArgument, "%s is running at %s, and would keep trusting the old authority; "+
				"run `hopgate down` on host %s first", process.Name, process.Address, process.Host)
		}
		return cmp.Or(err, ctx.Err())
	})
}
