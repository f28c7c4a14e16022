//go:build !linux

package loadmeter

import "time"

type kernelCounters struct{}

func (*kernelCounters) readRunQueueTime() time.Duration { return 0 }
func (*kernelCounters) readLimits() map[string]limit    { return nil }
