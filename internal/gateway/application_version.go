package gateway

import (
	"cmp"
	"iter"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// application is a linked application with its part of the store.
type application struct {
	// owner is charged for the messages that no client has caused.
	owner    string
	name     string
	versions map[uint32]app.Application
	// queue belongs to the handlers, and callbacks holds the deferred outcome callbacks.
	queue, callbacks statemachine.Queue
	// queryViews belong to the queries in progress. They are local to the replica, and affect no block.
	queryViews []*queryView

	// The other fields are set once the registry has the application. handlers and store are the active version's.
	state    *applicationState
	handlers app.Application
	store    persist.PrefixedStore
}

// applicationState is the gateway's replicated state of one application.
type applicationState struct {
	// Version is the active version, and Keyspace numbers the range of keys with its state.
	Version  uint32
	Keyspace uint64
	// Migration fills the keyspace of the next version. LastKeyspace is the highest number used.
	Migration    *stateMigration `json:",omitempty"`
	LastKeyspace uint64
	// MigrationError says why the last migration failed. None starts until a revision clears it.
	MigrationError string             `json:",omitempty"`
	Obsolete       []obsoleteKeyspace `json:",omitempty"`
	Deferrals      deferrals
	// QueueReserve has the shares of the nearly full queue of an app.QueueLimiter.
	QueueReserve share.Reserve `json:",omitzero"`
}

func newApplication(newest app.Application, store statemachine.Store) (*application, error) {
	versions, err := app.ListVersions(newest)
	name := newest.Name()
	return &application{
		owner: quota.FormatApplicationOwner(name),
		name:  name, versions: versions,
		queue: store.Queue("application/" + name), callbacks: store.Queue("callbacks/" + name),
	}, err
}

func (a *application) openKeyspace(store statemachine.Store, keyspace uint64) persist.PrefixedStore {
	prefix := []byte{persist.PrefixApplication}
	if keyspace > 0 {
		prefix = wire.AppendUint([]byte{persist.PrefixKeyspace}, keyspace)
	}
	return persist.PrefixedStore{Store: store, Prefix: wire.AppendBytes(prefix, a.name)}
}

// selectVersion points handlers and store to the version in state.
func (a *application) selectVersion(store statemachine.Store) {
	a.handlers, a.store = a.versions[a.state.Version], a.openKeyspace(store, a.state.Keyspace)
}

// checkApplicationSupport fails unless this binary has the active version of record's application and its target.
func (g *Gateway) checkApplicationSupport(record *registry.Application) *ir.Error {
	linked := g.applications[record.Name]
	if linked == nil {
		return ir.Errorf(ir.CodeInvalidRevision,
			"the registry has application %q, which is not linked into this binary", record.Name)
	}
	required := []uint32{record.GetVersion()}
	if state := g.state.Applications[record.Name]; state != nil {
		required = append(required, state.Version)
	}
	for _, version := range required {
		if linked.versions[version] == nil {
			return ir.Errorf(ir.CodeInvalidRevision,
				"the ledger needs version %d of application %q, which is not linked into this binary",
				version, record.Name)
		}
	}
	return nil
}

// attachApplications connects the registry's applications to their state. A new one has nothing to migrate.
func (g *Gateway) attachApplications() {
	for _, record := range g.block.Registry.Records().Applications {
		application := g.applications[record.Name]
		application.state = collections.OpenEntry(&g.state.Applications, record.Name)
		application.state.Version = cmp.Or(application.state.Version, record.GetVersion())
		application.selectVersion(g.block.Store)
	}
}

// rotateApplications yields the registry's applications. The first depends on the height, so all share a budget.
func (g *Gateway) rotateApplications() iter.Seq[*application] {
	return func(yield func(*application) bool) {
		records := g.block.Registry.Records().Applications
		for index := range records {
			if !yield(g.applications[collections.GetRotated(records, index, g.block.Height).Name]) {
				return
			}
		}
	}
}

func (g *Gateway) isUpgrading(a *application) bool {
	return a.state.Version < g.block.Registry.GetApplication(a.name).GetVersion() && a.state.MigrationError == ""
}

// upgradeApplications ends a block with one step of each application towards the registry's version.
// All handlers of a block therefore have one version.
func (g *Gateway) upgradeApplications() {
	for application := range g.rotateApplications() {
		application.deleteObsoleteKeys(g.block.Store)
		if g.isUpgrading(application) && g.continueMigration(application) {
			application.advanceVersion(g.block.Store)
		}
	}
}

// skipVersionsWithoutMigration takes each application as far towards the registry's version as needs no conversion.
// A restored ledger thus does not serve with a version that its lost blocks had replaced.
func (g *Gateway) skipVersionsWithoutMigration() {
	for application := range g.rotateApplications() {
		for g.isUpgrading(application) && !application.needsMigration() {
			application.advanceVersion(g.block.Store)
		}
	}
}

// needsMigration reports whether the next version converts the state.
func (a *application) needsMigration() bool {
	return app.GetVersion(a.versions[a.state.Version+1]).Migrate != nil
}

func (a *application) advanceVersion(store statemachine.Store) {
	a.state.Version++
	a.selectVersion(store)
	a.state.Deferrals.noteChange()
}

// getApplicationWake is GetNextWake for migrations, deferrals and requested blocks.
func (g *Gateway) getApplicationWake() ir.Time {
	wake := cmp.Or(g.state.RequestedBlockAt, ir.Never)
	for application := range g.rotateApplications() {
		state := application.state
		if g.isUpgrading(application) || len(state.Obsolete) > 0 {
			return g.block.Time
		}
		wake = min(wake, state.Deferrals.Messages.getNextPass(), state.Deferrals.Callbacks.getNextPass())
		for _, owned := range state.Deferrals.OwnedCallbacks {
			wake = min(wake, owned.getNextPass())
		}
	}
	return wake
}

func (g *Gateway) listApplications() (applications []inspect.Application) {
	for _, record := range g.block.Registry.Records().Applications {
		state := g.state.Applications[record.Name]
		deferred := &state.Deferrals
		described := inspect.Application{
			Name: record.Name, Version: state.Version, TargetVersion: record.GetVersion(),
			MigrationError: state.MigrationError, DeferredCount: deferred.Messages.Count,
			DeferredBytes: deferred.Bytes.Total, DeferredLimitBytes: g.block.Limits.DeferredBytes,
			DeferredCallbackCount: deferred.Callbacks.Count,
		}
		if state.Migration != nil {
			described.MigratedKeys = state.Migration.KeyCount
		}
		schedules := []*passSchedule{&deferred.Messages, &deferred.Callbacks}
		for _, owned := range deferred.OwnedCallbacks {
			described.DeferredCallbackCount += owned.Count
			schedules = append(schedules, &owned.passSchedule)
		}
		for _, schedule := range schedules {
			if schedule.Count > 0 {
				described.DeferredSince = min(cmp.Or(described.DeferredSince, ir.Never), schedule.Since)
				described.DeferralReason = deferred.Reason
			}
		}
		applications = append(applications, described)
	}
	return applications
}
