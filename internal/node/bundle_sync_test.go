package node

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCopiedBundleSurvivesAPowerLossAfterAStart(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	paths := []string{"/bundle/manifest.json", "/bundle/revisions/000001.revision", "/bundle/processes/a-r1/signing/1.key"}
	for _, path := range paths {
		err := fileSystem.MkdirAll(filepath.Dir(path), 0o700)
		file, createErr := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err = errors.Join(err, createErr); err != nil {
			t.Fatal(err)
		}
		_, err = file.Write([]byte("contents"))
		if err = errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(syncBundle(fileSystem, "/bundle", "a-r1"), syncBundle(fileSystem, "/missing", "a-r1")); err != nil {
		t.Fatal(err)
	}
	afterPowerLoss := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		if info, err := afterPowerLoss.Stat(path); err != nil || info.Size() != 8 {
			t.Errorf("%s after a power loss is %v with %v, expected 8 bytes", path, info, err)
		}
	}
}
