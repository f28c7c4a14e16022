package gateway

import (
	"cmp"
	"iter"

	"github.com/fallowmere/hopgate/app"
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

	// The other fields are set once the registry has the application. handlers and store are the active version's.
	state    *applicationState
	handlers app.Application
	store    prefixedStore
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
	// QueueShares has the senders' shares while the queue is near the limit of an app.QueueLimiter.
	QueueShares share.Reserve `json:",omitzero"`
}

func newApplication(newest app.Application, store statemachine.Store) (*application, error) {
	versions, err := app.ListVersions(newest)
	name := newest.Name()
	return &application{
		owner: formatApplicationOwner(name),
		name:  name, versions: versions,
		queue: store.Queue("application/" + name), callbacks: store.Queue("callbacks/" + name),
	}, err
}

func (a *application) openKeyspace(store statemachine.Store, keyspace uint64) prefixedStore {
	prefix := []byte{prefixApplication}
	if keyspace > 0 {
		prefix = wire.AppendUint([]byte{prefixKeyspace}, keyspace)
	}
	return prefixedStore{store: store, prefix: wire.AppendBytes(prefix, a.name)}
}

// selectVersion points handlers and store to the version in state.
func (a *application) selectVersion(store statemachine.Store) {
	a.handlers, a.store = a.versions[a.state.Version], a.openKeyspace(store, a.state.Keyspace)
}

// checkApplicationSupport fails unless this binary has the active version of record's application and its target.
func (h *applicationHost) checkApplicationSupport(record *registry.Application) *ir.Error {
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

// attachApplications connects the registry's applications to their state. A new one has nothing to migrate.
func (h *applicationHost) attachApplications() {
	for _, record := range h.registry.Records().Applications {
		application := h.applications[record.Name]
		application.state = openEntry(&h.state.Applications, record.Name)
		application.state.Version = cmp.Or(application.state.Version, record.GetVersion())
		application.selectVersion(h.store)
	}
}

// rotateApplications yields the registry's applications. The first depends on the height, so all share a budget.
func (c *blockContext) rotateApplications() iter.Seq[*application] {
	return func(yield func(*application) bool) {
		records := c.registry.Records().Applications
		for index := range records {
			if !yield(c.applications[getRotated(records, index, c.head.Height).Name]) {
				return
			}
		}
	}
}

func (h *applicationHost) isUpgrading(a *application) bool {
	return a.state.Version < h.registry.GetApplication(a.name).GetVersion() && a.state.MigrationError == ""
}

// upgradeApplications ends a block with one step of each application towards the registry's version.
// All handlers of a block therefore have one version.
func (h *applicationHost) upgradeApplications() {
	for application := range h.rotateApplications() {
		application.deleteObsoleteKeys(h.store)
		if h.isUpgrading(application) && h.continueMigration(application) {
			application.state.Version++
			application.selectVersion(h.store)
			application.state.Deferrals.noteChange()
		}
	}
}

// getApplicationWake is GetNextWake for migrations and deferrals.
func (h *applicationHost) getApplicationWake() ir.Time {
	wake := ir.Never
	for application := range h.rotateApplications() {
		state := application.state
		if h.isUpgrading(application) || len(state.Obsolete) > 0 {
			return h.head.Time
		}
		wake = min(wake, state.Deferrals.Messages.getNextPass(), state.Deferrals.Callbacks.getNextPass())
	}
	return wake
}

func (h *applicationHost) listApplications() (applications []inspect.Application) {
	for _, record := range h.registry.Records().Applications {
		state := h.state.Applications[record.Name]
		deferred := &state.Deferrals
		described := inspect.Application{
			Name: record.Name, Version: state.Version, TargetVersion: record.GetVersion(),
			MigrationError: state.MigrationError, DeferredCount: deferred.Messages.Count,
			DeferredBytes: deferred.Bytes.Total, DeferredLimitBytes: h.limits.DeferredBytes,
			DeferredCallbackCount: deferred.Callbacks.Count,
		}
		if state.Migration != nil {
			described.MigratedKeys = state.Migration.KeyCount
		}
		for _, schedule := range []*passSchedule{&deferred.Messages, &deferred.Callbacks} {
			if schedule.Count > 0 {
				described.DeferredSince = min(cmp.Or(described.DeferredSince, ir.Never), schedule.Since)
				described.DeferralReason = deferred.Reason
			}
		}
		applications = append(applications, described)
	}
	return applications
}

// formatApplicationOwner returns the name under which an application owns shares and channels.
func formatApplicationOwner(name string) string { return "application/" + name }
