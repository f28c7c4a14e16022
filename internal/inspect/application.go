package inspect

import "github.com/fallowmere/hopgate/ir"

// Application is an application on one ledger.
type Application struct {
	Name string
	// Version is the one whose handlers run. It is below the registry's TargetVersion during a migration.
	Version, TargetVersion uint32
	MigratedKeys           uint64
	// MigrationError says why the migration has stopped, or is empty.
	MigrationError string
	// DeferredCount and DeferredBytes describe the verified messages that the application cannot execute yet.
	DeferredCount, DeferredBytes, DeferredLimitBytes uint64
	// DeferredCallbackCount is the number of outcome callbacks that it cannot run yet.
	DeferredCallbackCount uint64
	// DeferredSince is 0 while no message or callback is deferred. DeferralReason is the last reason.
	DeferredSince  ir.Time
	DeferralReason string
}

// DeferredStream is an inbound stream with deferred messages.
type DeferredStream struct {
	Stream               ir.Stream
	Count, FirstSequence uint64
}
