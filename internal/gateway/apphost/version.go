package apphost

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

// Application is a linked application with its part of the store.
type Application struct {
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

func newApplication(newest app.Application, store statemachine.Store) (*Application, error) {
	versions, err := app.ListVersions(newest)
	name := newest.Name()
	return &Application{
		owner: quota.FormatApplicationOwner(name),
		name:  name, versions: versions,
		queue: store.Queue("application/" + name), callbacks: store.Queue("callbacks/" + name),
	}, err
}

func (a *Application) openKeyspace(store statemachine.Store, keyspace uint64) persist.PrefixedStore {
	prefix := []byte{persist.PrefixApplication}
	if keyspace > 0 {
		prefix = wire.AppendUint([]byte{persist.PrefixKeyspace}, keyspace)
	}
	return persist.PrefixedStore{Store: store, Prefix: wire.AppendBytes(prefix, a.name)}
}

// selectVersion points handlers and store to the version in state.
func (a *Application) selectVersion(store statemachine.Store) {
	a.handlers, a.store = a.versions[a.state.Version], a.openKeyspace(store, a.state.Keyspace)
}

// CheckSupport fails unless this binary has the active version of record's application and its target.
func (h *Host) CheckSupport(record *registry.Application) *ir.Error {
	linked := h.applications[record.Name]
	if linked == nil {
		return ir.Errorf(ir.CodeInvalidRevision,
			"the registry has application %q, which is not linked into this binary", record.Name)
	}
	required := []uint32{record.GetVersion()}
	if state := h.state.Applications[record.Name]; state != nil {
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

// AttachApplications connects the registry's applications to their state. A new one has nothing to migrate.
func (h *Host) AttachApplications() {
	for _, record := range h.block.Registry.Records().Applications {
		application := h.applications[record.Name]
		application.state = collections.OpenEntry(&h.state.Applications, record.Name)
		application.state.Version = cmp.Or(application.state.Version, record.GetVersion())
		application.selectVersion(h.block.Store)
	}
}

// rotateApplications yields the registry's applications. The first depends on the height, so all share a budget.
func (h *Host) rotateApplications() iter.Seq[*Application] {
	return func(yield func(*Application) bool) {
		records := h.block.Registry.Records().Applications
		for index := range records {
			if !yield(h.applications[collections.GetRotated(records, index, h.block.Height).Name]) {
				return
			}
		}
	}
}

func (h *Host) isUpgrading(a *Application) bool {
	return a.state.Version < h.block.Registry.GetApplication(a.name).GetVersion() && a.state.MigrationError == ""
}

// UpgradeApplications ends a block with one step of each application towards the registry's version.
// All handlers of a block therefore have one version.
func (h *Host) UpgradeApplications() {
	for application := range h.rotateApplications() {
		application.deleteObsoleteKeys(h.block.Store)
		if h.isUpgrading(application) && h.continueMigration(application) {
			application.advanceVersion(h.block.Store)
		}
	}
}

// skipVersionsWithoutMigration takes each application as far towards the registry's version as needs no conversion.
// A restored ledger thus does not serve with a version that its lost blocks had replaced.
func (h *Host) skipVersionsWithoutMigration() {
	for application := range h.rotateApplications() {
		for h.isUpgrading(application) && !application.needsMigration() {
			application.advanceVersion(h.block.Store)
		}
	}
}

// needsMigration reports whether the next version converts the state.
func (a *Application) needsMigration() bool {
	return app.GetVersion(a.versions[a.state.Version+1]).Migrate != nil
}

func (a *Application) advanceVersion(store statemachine.Store) {
	a.state.Version++
	a.selectVersion(store)
	a.state.Deferrals.noteChange()
}

// GetNextWake is GetNextWake for migrations, deferrals and requested blocks.
func (h *Host) GetNextWake() ir.Time {
	wake := cmp.Or(h.state.RequestedBlockAt, ir.Never)
	for application := range h.rotateApplications() {
		state := application.state
		if h.isUpgrading(application) || len(state.Obsolete) > 0 {
			return h.block.Time
		}
		wake = min(wake, state.Deferrals.Messages.getNextPass(), state.Deferrals.Callbacks.getNextPass())
		for _, owned := range state.Deferrals.OwnedCallbacks {
			wake = min(wake, owned.getNextPass())
		}
	}
	return wake
}

// ListApplications returns the versions and deferrals of the registry's applications.
func (h *Host) ListApplications() (applications []inspect.Application) {
	for _, record := range h.block.Registry.Records().Applications {
		state := h.state.Applications[record.Name]
		deferred := &state.Deferrals
		described := inspect.Application{
			Name: record.Name, Version: state.Version, TargetVersion: record.GetVersion(),
			MigrationError: state.MigrationError, DeferredCount: deferred.Messages.Count,
			DeferredBytes: deferred.Bytes.Total, DeferredLimitBytes: h.block.Limits.DeferredBytes,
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

// ResumeUpgrades lets failed migrations start again after a revision.
func (h *Host) ResumeUpgrades() {
	for _, application := range h.state.Applications {
		application.MigrationError = ""
	}
	if h.block.HasRulesV4() {
		h.skipVersionsWithoutMigration()
	}
}
