package node

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/wire"
)

// The kernel's boot clock outlives a process and no step of the wall clock affects it. A replica saves the ledger's
// time with it, so that a group that was down can tell wall clocks that were set from a longer outage.

const (
	savedTimeName = "TIME"
	// Version 2 is version 1 of a machine whose clock is synchronized. With stepsFlag, clock.RecentSteps follow the bounds.
	savedTimeVersion, synchronizedTimeVersion, stepsFlag = 1, 2, 4
	// The saved time is compared with the ledger's at every savedTimeInterval, and replaced if a bound is more
	// than maxSavedTimeError off. The allowance for drift alone causes that every 100 s.
	savedTimeInterval = 500 * time.Millisecond
	maxSavedTimeError = 20 * time.Millisecond
)

// bootTime is a reading of the boot clock. Only readings with the same id are comparable.
type bootTime struct {
	id      string
	elapsed time.Duration
}

// savedTime is the ledger's time at a reading of the boot clock.
type savedTime struct {
	at     bootTime
	bounds clock.TimeBounds
	// isSynchronized shows that the machine has a time service.
	isSynchronized bool
}

func listStepFields(steps *clock.RecentSteps) []*time.Duration {
	return []*time.Duration{&steps.FinalityLag, &steps.ReadLead, &steps.SkippedFrom, &steps.SkippedSize}
}

func (s savedTime) encode() []byte {
	version := byte(savedTimeVersion)
	if s.isSynchronized {
		version = synchronizedTimeVersion
	}
	encoded := wire.AppendUint(wire.AppendBytes([]byte{version | stepsFlag}, s.at.id), s.at.elapsed)
	encoded = wire.AppendUint(wire.AppendUint(encoded, s.bounds.Low), s.bounds.High)
	for _, field := range listStepFields(&s.bounds.Steps) {
		encoded = wire.AppendUint(encoded, *field)
	}
	checksum := sha256.Sum256(encoded)
	return append(encoded, checksum[:]...)
}

func decodeSavedTime(encoded []byte) (savedTime, error) {
	reader := wire.NewReader(encoded)
	firstByte := reader.Byte()
	version := firstByte &^ stepsFlag
	if version != savedTimeVersion && version != synchronizedTimeVersion {
		reader.Fail("unknown version %d", version)
	}
	readDuration := func() time.Duration { return time.Duration(reader.Bounded(math.MaxInt64 / 2)) }
	saved := savedTime{
		at:             bootTime{id: string(reader.Blob()), elapsed: readDuration()},
		bounds:         clock.TimeBounds{Low: readDuration(), High: readDuration()},
		isSynchronized: version == synchronizedTimeVersion,
	}
	if firstByte&stepsFlag != 0 {
		for _, field := range listStepFields(&saved.bounds.Steps) {
			*field = readDuration()
		}
	}
	if checksum := sha256.Sum256(reader.Since(0)); reader.Hash() != checksum {
		reader.Fail("the checksum is wrong")
	}
	return saved, reader.Finish()
}

// getBounds returns the ledger's time at now, or nil if the machine has rebooted.
func (s savedTime) getBounds(now bootTime) *clock.TimeBounds {
	if now.id != s.at.id || now.elapsed < s.at.elapsed {
		return nil
	}
	return new(s.bounds.Advance(now.elapsed - s.at.elapsed))
}

func (n *node) getSavedTimePath() string {
	return filepath.Join(n.Directory.GetDataDirectory(n.Name), savedTimeName)
}

// awaitsClockSync reports whether the machine has rebooted since s, and its time service has not set the clock yet.
// A machine that had no such service, or whose kernel does not tell, has nothing to wait for.
func (s savedTime) awaitsClockSync(now bootTime, readSync func() (bool, error)) bool {
	if !s.isSynchronized || s.getBounds(now) != nil {
		return false
	}
	isSynchronized, err := readSync()
	return err == nil && !isSynchronized
}

// loadSavedTime returns SavedTime and AwaitsClockSync of ledger.Config.
func (n *node) loadSavedTime() (bounds *clock.TimeBounds, awaitsClockSync func() bool) {
	encoded, readErr := os.ReadFile(n.getSavedTimePath())
	if errors.Is(readErr, fs.ErrNotExist) {
		return nil, nil
	}
	saved, decodeErr := decodeSavedTime(encoded)
	now, clockErr := readBootClock()
	if err := errors.Join(readErr, decodeErr, clockErr); err != nil {
		n.logger.Warn("ignoring the saved time", "file", n.getSavedTimePath(), "error", err)
		return nil, nil
	}
	return saved.getBounds(now), func() bool { return saved.awaitsClockSync(now, readClockSync) }
}

// keepTimeSaved keeps the saved time up to date until the runtime of env ends. It runs as an event, and uses the actor's
// timers, which wake fewer threads than Go's.
func (n *node) keepTimeSaved(env actor.Environment, replica *ledger.Replica) {
	var saved savedTime
	var isFailing bool
	var check func()
	scheduleCheck := func() { env.After(actor.GetDelayToPhase(env, savedTimeInterval, 0), check) }
	check = func() {
		bounds, isKnown := replica.GetTimeBounds()
		at, err := readBootClock()
		if err != nil {
			return
		}
		current := savedTime{at: at, bounds: bounds}
		current.isSynchronized, _ = readClockSync() // It is false after an error.
		if !isKnown || saved.agreesWith(current) {
			scheduleCheck()
			return
		}
		env.Offload(func() { err = saved.update(n.getSavedTimePath(), current) }, func() {
			if err != nil && !isFailing {
				n.logger.Warn("cannot save the ledger's time", "error", err)
			}
			isFailing = err != nil
			scheduleCheck()
		})
	}
	scheduleCheck()
}

// update writes current to path unless s agrees with it. After an error s is unchanged, so the next call writes again.
func (s *savedTime) update(path string, current savedTime) error {
	if s.agreesWith(current) {
		return nil
	}
	if err := atomicfile.Write(path, current.encode(), 0o600); err != nil {
		return err
	}
	*s = current
	return nil
}

func (s savedTime) agreesWith(current savedTime) bool {
	bounds := s.getBounds(current.at)
	// The skipped time grows only with the bounds, and a saved one is void after the next block.
	return bounds != nil && s.isSynchronized == current.isSynchronized && max(
		(bounds.Low-current.bounds.Low).Abs(), (bounds.High-current.bounds.High).Abs(),
		(bounds.Steps.FinalityLag-current.bounds.Steps.FinalityLag).Abs(), (bounds.Steps.ReadLead-current.bounds.Steps.ReadLead).Abs(),
	) <= maxSavedTimeError
}
