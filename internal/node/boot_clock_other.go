//go:build !linux

package node

import "errors"

func readBootClock() (bootTime, error) { return bootTime{}, errors.ErrUnsupported }

func readClockSync() (isSynchronized bool, err error) { return false, errors.ErrUnsupported }
