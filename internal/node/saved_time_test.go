package node

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
)

func TestSavedTimeCountsOnlyIntactAndWithinOneBoot(t *testing.T) {
	saved := savedTime{
		at: bootTime{id: "first", elapsed: time.Minute}, bounds: clock.TimeBounds{Low: time.Hour, High: time.Hour},
	}
	saved.bounds.Steps = clock.RecentSteps{FinalityLag: 1, ReadLead: 2, SkippedFrom: 3, SkippedSize: 4}
	encoded := saved.encode()
	if decoded, err := decodeSavedTime(encoded); err != nil || decoded != saved {
		t.Fatalf("decoded %v with error %v, expected %v", decoded, err, saved)
	}
	for index := range encoded {
		damaged := slices.Clone(encoded)
		damaged[index] ^= 1
		for _, input := range [][]byte{damaged, encoded[:index]} {
			if _, err := decodeSavedTime(input); err == nil {
				t.Errorf("damage at byte %d is not detected", index)
			}
		}
	}
	for _, now := range []bootTime{{id: "second", elapsed: time.Hour}, {id: "first", elapsed: time.Second}} {
		if bounds := saved.getBounds(now); bounds != nil {
			t.Errorf("bounds at %v are %v, expected none", now, bounds)
		}
	}
	expected := clock.TimeBounds{Low: time.Hour + 4999*time.Millisecond, High: time.Hour + 5001*time.Millisecond, Steps: saved.bounds.Steps}
	bounds := saved.getBounds(bootTime{id: "first", elapsed: 65 * time.Second})
	if bounds == nil || *bounds != expected {
		t.Errorf("bounds after 5 s are %v, expected %v", bounds, expected)
	}
}

func TestSavedTimeOfAnEarlierReleaseHasNoSteps(t *testing.T) {
	saved := savedTime{at: bootTime{id: "first"}, bounds: clock.TimeBounds{Low: time.Hour, High: time.Hour}, isSynchronized: true}
	encoded := saved.encode()
	fields := encoded[:len(encoded)-sha256.Size-len(listStepFields(&saved.bounds.Steps))] // Each zero takes one byte.
	fields[0] = synchronizedTimeVersion
	checksum := sha256.Sum256(fields)
	if decoded, err := decodeSavedTime(append(fields, checksum[:]...)); err != nil || decoded != saved {
		t.Fatalf("decoded %v with error %v, expected %v", decoded, err, saved)
	}
}

func TestFailedWriteOfTheTimeIsRepeated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(directory, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	path, current := filepath.Join(directory, savedTimeName), savedTime{at: bootTime{id: "first"}}
	var saved savedTime
	if saved.update(path, current) == nil {
		t.Fatal("the write below a regular file succeeded")
	}
	if err := errors.Join(os.Remove(directory), os.Mkdir(directory, 0o700), saved.update(path, current)); err != nil {
		t.Fatal(err)
	}
	if encoded, err := os.ReadFile(path); err != nil || !slices.Equal(encoded, current.encode()) {
		t.Errorf("the file has %x and the error %v, expected %x", encoded, err, current.encode())
	}
}

func TestOnlyARebootedMachineWithATimeServiceAwaitsIt(t *testing.T) {
	for name, test := range map[string]struct {
		wasSynchronized, isSynchronized, expected bool
		bootID                                    string
		err                                       error
	}{
		"reboot":                    {wasSynchronized: true, bootID: "second", expected: true},
		"restart without a reboot":  {wasSynchronized: true, bootID: "first"},
		"synchronized after reboot": {wasSynchronized: true, isSynchronized: true, bootID: "second"},
		"no time service":           {bootID: "second"},
		"adjtimex is refused":       {wasSynchronized: true, bootID: "second", err: os.ErrPermission},
	} {
		saved, err := decodeSavedTime(savedTime{at: bootTime{id: "first"}, isSynchronized: test.wasSynchronized}.encode())
		readSync := func() (bool, error) { return test.isSynchronized, test.err }
		if actual := saved.awaitsClockSync(bootTime{id: test.bootID}, readSync); err != nil || actual != test.expected {
			t.Errorf("%s: awaitsClockSync is %t with the error %v, expected %t", name, actual, err, test.expected)
		}
	}
}
