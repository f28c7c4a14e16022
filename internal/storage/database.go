package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// backgroundRetryDelay slows Pebble's endless retries of a failed flush or compaction.
const backgroundRetryDelay = 10 * time.Millisecond

// The first byte of a database key.
const (
	prefixChunk  = 'c'
	prefixCommit = 'm'
	prefixPair   = 'p'
	prefixQueue  = 'q'
)

// database is Pebble without a write-ahead log: a batch becomes durable, atomically, when it is
// flushed. Pebble retries failed writes forever or exits the process; database returns errors.
type database struct {
	*pebble.DB
	directory string
	// health is cancelled with the first background error.
	health context.Context
	fail   context.CancelCauseFunc
	// liveness is cancelled, with health, when a goroutine is blocked in haltOnError.
	liveness context.Context
	halt     context.CancelCauseFunc
	// isWriting is set while a goroutine adds a batch, which stalls if flushes fail.
	isWriting atomic.Bool
}

func openDatabase(directory string, options Options, mustExist bool) (*database, error) {
	db := &database{directory: directory}
	db.liveness, db.halt = context.WithCancelCause(context.Background())
	db.health, db.fail = context.WithCancelCause(db.liveness)
	settings := &pebble.Options{
		FS:                    haltingFS{FS: options.fs, db: db},
		Logger:                db,
		ReadOnly:              options.isReadOnly,
		DisableWAL:            true,
		ErrorIfNotExists:      mustExist,
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             int64(options.CacheBytes),
		MemTableSize:          512 << 10,
		MaxManifestFileSize:   256 << 10,
		MaxOpenFiles:          256,
		LBaseMaxBytes:         8 << 20,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 64,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					db.fail(err)
					time.Sleep(backgroundRetryDelay)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				db.fail(newCorruptionError("%s: %v", info.Path, info.Details))
			},
		},
	}
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Every flush has runs of deletions and spans all keys, so this rule would rewrite the database each time.
	settings.Experimental.TombstoneDenseCompactionThreshold = -1
	settings.Experimental.FileCacheShards = 1
	// The default scheduler polls 10 times a second in case the concurrency limit changes. It is fixed.
	settings.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	var opened *pebble.DB
	err := db.run(db.liveness, func() (err error) {
		opened, err = pebble.Open(directory, settings)
		return err
	})
	if err != nil {
		// Pebble does not mark every decoding error as corruption, so only system errors are exempt.
		if errno := syscall.Errno(0); mustExist && (!errors.As(err, &errno) || errno == syscall.ENOENT) && db.liveness.Err() == nil {
			err = newCorruptionError("%v", err)
		}
		return nil, err
	}
	db.DB = opened
	return db, nil
}

// run calls operation on another goroutine, and stops waiting for it when condition is cancelled.
func (db *database) run(condition context.Context, operation func() error) error {
	done := make(chan error, 1)
	go func() { done <- operation() }()
	select {
	case err := <-done:
		return db.wrapError(err)
	case <-condition.Done():
		return db.wrapError(context.Cause(condition))
	}
}

func (db *database) wrapError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err):
		return newCorruptionError("%s: %v", db.directory, err)
	}
	return fmt.Errorf("storage: %s: %w", db.directory, err)
}

// getValue returns a copy of the value of key, or nil.
func (db *database) getValue(key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, db.wrapError(err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// commitBatch makes batch durable and takes ownership of it.
func (db *database) commitBatch(batch *pebble.Batch) error {
	var flushed <-chan struct{}
	if db.health.Err() != nil {
		return db.wrapError(context.Cause(db.health))
	}
	db.isWriting.Store(true)
	err := db.run(db.health, func() (err error) {
		defer db.isWriting.Store(false)
		defer batch.Close()
		if err = batch.Commit(pebble.NoSync); err == nil {
			flushed, err = db.AsyncFlush()
		}
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-db.health.Done():
		return db.wrapError(context.Cause(db.health))
	}
}

// close closes Pebble, unless a failed write is still blocked inside it.
func (db *database) close() error {
	if db.isWriting.Load() || db.liveness.Err() != nil {
		return db.wrapError(context.Cause(db.health))
	}
	return db.run(db.liveness, db.Close)
}

// Infof implements pebble.Logger.
func (*database) Infof(string, ...any) {}

// Errorf implements pebble.Logger. The errors that matter also reach the event listener.
func (*database) Errorf(string, ...any) {}

// Fatalf implements pebble.Logger.
func (db *database) Fatalf(format string, arguments ...any) {
	db.haltOnError(fmt.Errorf(format, arguments...))
}

// haltOnError reports a non-nil err and blocks forever, because Pebble cannot continue after it.
func (db *database) haltOnError(err error) {
	if err != nil {
		db.halt(err)
		select {}
	}
}
