//go:build !linux

package node

import "time"

func setTimeSlice(time.Duration) {}
