//go:build !linux

package node

import "errors"

func readBootClock() (bootTime, error) { return bootTime{}, errors.ErrUnsupported }
