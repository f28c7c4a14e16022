//go:build !linux

package node

import (
	"errors"
	"time"
)

func checkIdlePriority() error { return errors.ErrUnsupported }

func runAtIdlePriority(_ time.Duration, work func()) { work() }

func slowMonitorThread() error { return errors.ErrUnsupported }
