//go:build long

package recovery_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// listFilesWith returns the paths of the files in the data directory of the replica called name that contain text.
func (f *fixture) listFilesWith(name, text string) (paths []string) {
	f.t.Helper()
	f.RequireNoError(filepath.WalkDir(f.Directory.GetDataDirectory(name), func(path string, _ fs.DirEntry, _ error) error {
		// A directory, and a file that a running replica has just deleted, have no contents.
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// flipPayloadByte changes one byte of payload in each file of the replica called name that has it.
func (f *fixture) flipPayloadByte(name, payload string) {
	f.t.Helper()
	paths := f.listFilesWith(name, payload)
	if len(paths) == 0 {
		f.t.Fatalf("no file of %s has the payload %s", name, payload)
	}
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		f.RequireNoError(err)
		contents[bytes.Index(contents, []byte(payload))] ^= 1
		f.RequireNoError(os.WriteFile(path, contents, 0o600))
	}
}

// damageEveryDisk sends payloads, stops the network, deletes the first lostCount disks of a, and flips a byte of a
// different payload on each other disk.
func (f *fixture) damageEveryDisk(lostCount int) (payloads []string) {
	f.t.Helper()
	for range len(replicas) + 1 {
		payloads = append(payloads, rand.Text())
		f.runCommand("send --from a --to b --wait --payload", payloads[len(payloads)-1])
	}
	testnet.WaitUntil(f.t, "every disk of a has the last payload", func() bool {
		return !slices.ContainsFunc(replicas, func(name string) bool { return len(f.listFilesWith(name, payloads[len(replicas)])) == 0 })
	})
	f.runCommand("down")
	for index, replica := range replicas {
		if index < lostCount {
			f.RequireNoError(os.RemoveAll(f.Directory.GetDataDirectory(replica)))
		} else {
			f.flipPayloadByte(replica, payloads[index])
		}
	}
	return payloads
}

func TestDamageToEveryDiskErasesNoLastCopyAndReusesNoID(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostCount int
		flags     []string
	}{"plain": {lostCount: 1}, "forced": {lostCount: 3, flags: []string{"--force-recovery"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			payloads := f.damageEveryDisk(test.lostCount)
			f.Run(append([]string{"up", "a", "--timeout", "1s"}, test.flags...)...)
			f.waitForFinding(`"disk_corrupt"`)
			f.Run("ledger", "skip-witness", "b")
			f.requireFailure("", "send --from a --to b --payload refused --request-timeout 3s")
			f.runCommand("down")
			for _, replica := range replicas[test.lostCount:] {
				if len(f.listFilesWith(replica, payloads[0])) == 0 {
					t.Errorf("%s has erased the first payload", replica)
				}
			}
		})
	}
}

func TestKnownIssueDamagedDisksAreNotMerged(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.damageEveryDisk(1)
	f.Run("up", "--timeout", "1s")
	f.waitForFinding(`"disk_corrupt"`)
	result := f.Run("send", "--from", "a", "--to", "b", "--payload", "x", "--request-timeout", "3s")
	knownissue.Expect(t, result.ExitCode != 0, "a serves nothing, although two of its disks have an intact copy of each block")
}
