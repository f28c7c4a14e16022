package rollout

import (
	"context"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// RevokeCertificates revokes every TLS certificate of the processes called names, and issues each
// a new one. A process on another host is disconnected until its new certificate is installed.
func (o *Operator) RevokeCertificates(ctx context.Context, names []string) error {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	processes := make([]registry.Process, len(names))
	for index, name := range names {
		if name == netdir.OperatorTool {
			return ir.Errorf(ir.CodeInvalidArgument, "%s has no registry record, and its certificate is only in the "+
				"operator's directory; revoke it with `hopgate certificate rotate-authority`", name)
		}
		process, err := netdir.ResolveProcess(o.current, name)
		if err != nil {
			return err
		}
		processes[index] = *process
		processes[index].Generation = o.getNextGeneration(process)
	}
	issueCertificates := func() error {
		authority, err := o.Directory.LoadAuthority()
		if err != nil {
			return err
		}
		for _, process := range processes {
			if err := o.Directory.SaveProcess(authority, &process, nil); err != nil {
				return err
			}
		}
		return nil
	}
	description := "revoke the certificates of " + strings.Join(names, ", ")
	if err := o.saveRevision(ctx, description, registry.Records{Processes: processes}, issueCertificates); err != nil {
		return err
	}
	o.reportNewKeys(processes)
	return o.install(ctx)
}

// getNextGeneration returns a generation that revokes every certificate of process. A command that was
// interrupted or discarded has left a certificate above the generation of the record.
func (o *Operator) getNextGeneration(process *registry.Process) uint32 {
	storedGeneration, _ := keys.ReadGeneration(o.Directory.GetProcessDirectory(process.Name))
	return max(process.Generation, storedGeneration) + 1
}
