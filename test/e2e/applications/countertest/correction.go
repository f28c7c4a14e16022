package countertest

import (
	"errors"

	"github.com/fallowmere/hopgate/app"
)

// FaultyVersion2 is Version2 with a migration that refuses every key.
type FaultyVersion2 struct{ Version2 }

// GetVersion implements app.Versioned.
func (FaultyVersion2) GetVersion() app.Version {
	refuseKey := func(string, []byte, func(string, []byte)) error { return errors.New("faulty migration") }
	return app.Version{Number: 2, Previous: Version1{}, Migrate: refuseKey}
}

// Version3 has the handlers of Version2, and corrects the migration of FaultyVersion2.
type Version3 struct{ Version2 }

// GetVersion implements app.Versioned.
func (Version3) GetVersion() app.Version {
	corrections := map[uint32]app.MigrateFunc{2: MigrateCounter}
	return app.Version{Number: 3, Previous: FaultyVersion2{}, CorrectedMigrations: corrections}
}
