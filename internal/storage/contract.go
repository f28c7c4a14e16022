package storage

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// raiseFault panics with a statemachine.Fault if err is not nil.
func raiseFault(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: err})
	}
}

func requireNonEmpty(parameter string, data []byte) {
	if len(data) == 0 {
		raiseFault(fmt.Errorf("storage: %s must not be empty", parameter))
	}
}

// isBefore reports whether key is below the exclusive bound end of a scan. A nil end is unbounded.
func isBefore(key string, end []byte) bool { return end == nil || key < string(end) }

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

func checkTruncate(index, base, last uint64) error {
	if index < base || index > last {
		return fmt.Errorf("storage: cannot truncate the log (%d, %d] after index %d", base, last, index)
	}
	return nil
}

// checkAppend verifies that entries are consecutive and start in (base, last+1].
func checkAppend(entries []Entry, base, last uint64) error {
	for offset, entry := range entries {
		if first := entries[0].Index; first <= base || first > last+1 || entry.Index != first+uint64(offset) {
			return fmt.Errorf("storage: entries[%d] has index %d, but entries must be consecutive and start in (%d, %d]",
				offset, entry.Index, base, last+1)
		}
	}
	return nil
}

// checkRead verifies that [low, high) is a non-empty range in (base, last].
func checkRead(low, high, base, last uint64) error {
	if low <= base || low >= high || high > last+1 {
		return fmt.Errorf("storage: log range [%d, %d) is empty or outside (%d, %d]", low, high, base, last)
	}
	return nil
}

// catchFault returns the error of operation or of the Fault that it panics with.
func catchFault(operation func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			fault, isFault := value.(statemachine.Fault)
			if !isFault {
				panic(value)
			}
			err = fault.Err
		}
	}()
	return operation()
}
