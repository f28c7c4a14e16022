package datadir

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
)

// A leader's event loop reads entries before the tail for a follower that lags.
func TestRaftLogReadsDoNotWaitForASync(t *testing.T) {
	var blocksSync atomic.Bool
	syncStarted, syncReleased := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && blocksSync.CompareAndSwap(true, false) {
			close(syncStarted)
			<-syncReleased
		}
		return nil
	}))
	disk, err := Open("data", makeSmallOptions(fs))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	state := storage.HardState{Term: 2}
	stored := []storage.Entry{{Index: 1, Term: 1, Data: []byte("first")}, {Index: 2, Term: 2, Data: []byte("second")}}
	if err := disk.Log().Append(state, stored, true); err != nil {
		t.Fatal(err)
	}
	log := raftlog.Open(disk, 4)

	blocksSync.Store(true)
	written, read := make(chan error), make(chan struct{})
	go func() { written <- log.Write(state, []storage.Entry{{Index: 3, Term: 2, Data: []byte("third")}}) }()
	<-syncStarted
	go func() {
		defer close(read)
		if term := log.GetTerm(1); term != 1 {
			t.Errorf("entry 1 has term %d, expected 1", term)
		}
		if entries, err := log.Entries(1, 3, 1<<20); err != nil || len(entries) != 2 || !bytes.Equal(entries[1].GetData(), stored[1].Data) {
			t.Errorf("Entries returns %v, %v, expected entries 1 and 2", entries, err)
		}
		if !log.AdvanceBase(1, 1, 0, 0) {
			t.Error("AdvanceBase reports nothing to compact, expected entry 1")
		}
	}()
	select {
	case <-read:
	case <-time.After(time.Minute):
		t.Error("the reads wait for the sync")
	}
	close(syncReleased)
	<-read
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}
