// Command shared-disk measures the latency of log appends while other replicas on the same disk commit their states or
// replace small files. journal/decisions/commit-bursts.md has its results.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

const (
	logCount, appendBytes, appendInterval = 100, 40 << 10, 100 * time.Millisecond
	replicaCount, commitBytes, writeBytes = 7, 32 << 20, 512 << 10
	phaseDuration                         = 3 * time.Second
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// writeCommit writes a commit's data through the page cache, and starts the write-back after each write if isPaced.
func writeCommit(path string, data []byte, isPaced bool) {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	checkError(err)
	for size := int64(writeBytes); size <= commitBytes; size += writeBytes {
		_, err = file.Write(data)
		checkError(err)
		if isPaced {
			_, err = file.SyncTo(size)
			checkError(err)
		}
	}
	checkError(file.SyncData())
	checkError(file.Close())
}

// measureAppends returns the sorted latencies of the logs' appends while disturb runs.
func measureAppends(prefix string, data []byte, disturb func()) (latencies []time.Duration) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := range logCount {
		group.Go(func() {
			output := diskfile.NewAppender(writeBytes)
			checkError(output.Open(vfs.Default, fmt.Sprintf("%s.%d.log", prefix, index), 0, true))
			time.Sleep(appendInterval * time.Duration(index) / logCount)
			for ticks, end := time.Tick(appendInterval), time.Now().Add(phaseDuration); time.Now().Before(end); <-ticks {
				start := time.Now()
				checkError(output.Append(data[:appendBytes]))
				checkError(output.Flush())
				checkError(output.Sync())
				mutex.Lock()
				latencies = append(latencies, time.Since(start))
				mutex.Unlock()
			}
			checkError(output.Close())
		})
	}
	time.Sleep(appendInterval)
	disturb()
	group.Wait()
	slices.Sort(latencies)
	return latencies
}

func main() {
	parent := flag.String("directory", os.TempDir(), "a directory on the disk, with 6 GB free")
	flag.Parse()
	directory, err := os.MkdirTemp(*parent, "shared-disk")
	checkError(err)
	data := make([]byte, writeBytes)
	rand.Read(data)
	for round := range 3 {
		for _, variant := range []struct {
			name                 string
			hasCommits, isPaced  bool
			offset, replaceEvery time.Duration
		}{
			{name: "none"},
			{name: "replacements", replaceEvery: 25 * time.Millisecond},
			{name: "simultaneous", hasCommits: true},
			{name: "paced", hasCommits: true, isPaced: true},
			{name: "staggered", hasCommits: true, offset: 350 * time.Millisecond},
			{name: "both", hasCommits: true, isPaced: true, offset: 350 * time.Millisecond},
		} {
			prefix := filepath.Join(directory, fmt.Sprint(variant.name, round))
			latencies := measureAppends(prefix, data, func() {
				var group sync.WaitGroup
				defer group.Wait()
				for index := 0; variant.hasCommits && index < replicaCount; index++ {
					group.Go(func() { writeCommit(fmt.Sprintf("%s.%d.data", prefix, index), data, variant.isPaced) })
					time.Sleep(variant.offset)
				}
				for end := time.Now().Add(phaseDuration); variant.replaceEvery > 0 && time.Now().Before(end); {
					group.Go(func() { checkError(atomicfile.Write(prefix+".small", data[:96], 0o600)) })
					time.Sleep(variant.replaceEvery)
				}
			})
			count := len(latencies)
			fmt.Printf("%-13s p50 %v p99 %v max %v\n", variant.name, latencies[count/2], latencies[count*99/100], latencies[count-1])
		}
	}
	checkError(os.RemoveAll(directory))
}
