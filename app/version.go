package app

import (
	"fmt"
	"time"
)

// Versioned is implemented by an application after its first version. Any other has version 1.
type Versioned interface{ GetVersion() Version }

// Version describes one version of an application.
type Version struct {
	// Number is one more than that of Previous.
	Number uint32
	// Previous has the unchanged handlers of the version before. They run until the operator activates
	// this one, and whenever a replica replays the blocks from before that.
	Previous Application
	// Migrate converts the state of Previous. If it is nil, this version continues with that state as it is.
	Migrate MigrateFunc
	// CorrectedMigrations replaces the Migrate of earlier versions, by their numbers, in the migrations that
	// start after this version's activation. A Migrate that has run must not be edited, even if it failed.
	CorrectedMigrations map[uint32]MigrateFunc
	// GetDeadline, if not nil, is called for each key that Migrate sets, under the rules of a MigrateFunc. Its result has
	// the effect of Context.RequestBlock, so the zero time requests nothing.
	GetDeadline func(key string, value []byte) time.Time
}

// MigrateFunc converts one key of the previous version: it calls set for each key that the new version
// has in its place. A key for which it sets nothing is dropped. The queue is not converted.
//
// The result must depend only on key and value, because the function is called again if the previous
// version changes the key during the migration. An error, a panic, or a new key that is set twice stops
// the migration, and the ledger stays at the previous version with its state intact.
type MigrateFunc func(key string, value []byte, set func(key string, value []byte)) error

// GetVersion returns the version of application.
func GetVersion(application Application) Version {
	if versioned, ok := application.(Versioned); ok {
		return versioned.GetVersion()
	}
	return Version{Number: 1}
}

// ListVersions returns newest and all of its previous versions by their numbers, which are consecutive.
func ListVersions(newest Application) (map[uint32]Application, error) {
	versions := map[uint32]Application{}
	expected := GetVersion(newest).Number
	for application := newest; application != nil; expected-- {
		version := GetVersion(application)
		if version.Number == 0 || version.Number != expected || application.Name() != newest.Name() {
			return nil, fmt.Errorf("application %q links version %d of %q; its versions must have one name "+
				"and consecutive positive numbers", newest.Name(), version.Number, application.Name())
		}
		if version.GetDeadline != nil && version.Migrate == nil {
			return nil, fmt.Errorf("version %d of application %q has GetDeadline, which needs a Migrate", expected, newest.Name())
		}
		versions[expected], application = application, version.Previous
	}
	for number, application := range versions {
		for corrected, migrate := range GetVersion(application).CorrectedMigrations {
			if corrected >= number || migrate == nil || GetVersion(versions[corrected]).Migrate == nil {
				return nil, fmt.Errorf("version %d of application %q has CorrectedMigrations[%d], expected a "+
					"function for an earlier version that has a Migrate", number, newest.Name(), corrected)
			}
		}
	}
	return versions, nil
}

// VersionRange is the versions from First to Last. The zero value is empty.
type VersionRange struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// Contains reports whether the positive version is in the range.
func (r VersionRange) Contains(version uint32) bool { return r.First <= version && version <= r.Last }

// GetVersionRanges returns the versions of applications by name. A range is empty if ListVersions fails.
func GetVersionRanges(applications []Application) map[string]VersionRange {
	ranges := map[string]VersionRange{}
	for _, application := range applications {
		var linked VersionRange
		if versions, err := ListVersions(application); err == nil {
			linked.Last = GetVersion(application).Number
			linked.First = linked.Last + 1 - uint32(len(versions))
		}
		ranges[application.Name()] = linked
	}
	return ranges
}
