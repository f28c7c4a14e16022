package sim_test

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/fallowmere/hopgate/internal/sim"
)

var archivePath = flag.String("sim.record", "", "zip file to which TestRecordSeeds writes the blocks of the selected seeds")

func TestRecordSeeds(t *testing.T) {
	if *archivePath == "" {
		t.Skip("needs -sim.record")
	}
	var mutex sync.Mutex
	recorded := fstest.MapFS{}
	runSeeds(*seedStride, func(seed uint64) bool {
		result, files, err := sim.Record(seed)
		if err != nil || len(result.Failures) > 0 {
			t.Errorf("seed %d: %v\n%s", seed, err, result.FormatFailures())
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, data := range files {
			recorded[fmt.Sprintf("seed-%d/%s", seed, name)] = &fstest.MapFile{Data: data, Mode: 0o644}
		}
		return true
	})
	if t.Failed() {
		return
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	if err := writer.AddFS(recorded); err != nil {
		t.Fatal(err)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(*archivePath, archive.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
}
