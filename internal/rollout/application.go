package rollout

import (
	"context"
	"fmt"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// SetApplication replaces an application's policy, or registers an application that every replica has.
func (o *Operator) SetApplication(ctx context.Context, application registry.Application) error {
	description := "set the policy of application " + application.Name
	if o.current.GetApplication(application.Name) == nil {
		description = "register application " + application.Name
		if err := o.checkApplication(ctx, &application); err != nil {
			return err
		}
	}
	return o.Revise(ctx, description, registry.Records{Applications: []registry.Application{application}})
}

// UpgradeApplication makes every ledger migrate to version, once every replica has it. For the
// registry's current version it still makes a revision, which restarts a failed migration.
func (o *Operator) UpgradeApplication(ctx context.Context, name string, version uint32) error {
	current := o.current.GetApplication(name)
	if current == nil {
		return ir.Errorf(ir.CodeUnknownApplication,
			"application %q is not in the registry; `hopgate policy set` adds it", name)
	}
	if current.GetVersion() > version {
		return ir.Errorf(ir.CodeInvalidArgument, "application %q has version %d, which cannot go back to %d",
			name, current.Version, version)
	}
	upgraded := *current
	upgraded.Version = version
	if err := o.checkApplication(ctx, &upgraded); err != nil {
		return err
	}
	description := fmt.Sprintf("activate version %d of application %s", version, name)
	if current.GetVersion() == version {
		description = fmt.Sprintf("keep version %d of application %s, and repeat any failed migration", version, name)
	}
	return o.Revise(ctx, description, registry.Records{Applications: []registry.Application{upgraded}})
}

func (o *Operator) checkApplication(ctx context.Context, record *registry.Application) error {
	feature := fmt.Sprintf("application %s in version %d", record.Name, record.GetVersion())
	return o.checkBinaries(ctx, feature, nil, func(status netdir.ReplicaStatus) bool {
		return status.ApplicationVersions[record.Name].Contains(record.GetVersion())
	})
}
