//go:build !linux

package node

import (
	"errors"
	"time"
)

func checkIdlePriority() error { return errors.ErrUnsupported }

func runAtIdlePriority(_ time.Time, work func()) { work() }

func slowMonitorThread() (threadCount int, err error) { return 0, errors.ErrUnsupported }
