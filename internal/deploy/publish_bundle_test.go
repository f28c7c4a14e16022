package deploy

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPublishedBundleSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	err := fileSystem.MkdirAll("/.bundle-h1/revisions", 0o700)
	file, createErr := fileSystem.Create("/.bundle-h1/revisions/000001.revision", vfs.WriteCategoryUnspecified)
	if err = errors.Join(err, createErr); err != nil {
		t.Fatal(err)
	}
	_, err = file.Write([]byte("signed"))
	if err = errors.Join(err, file.Close(), publishBundle(fileSystem, "/.bundle-h1", "/h1")); err != nil {
		t.Fatal(err)
	}
	if info, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/h1/revisions/000001.revision"); err != nil || info.Size() != 6 {
		t.Fatalf("the revision after a power loss is %v with %v, expected 6 bytes", info, err)
	}
}
