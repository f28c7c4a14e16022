//go:build unix && !linux

package transport

import "time"

// setUserTimeout does nothing, because only Linux has TCP_USER_TIMEOUT. Keep-alive still applies.
func setUserTimeout(uintptr, time.Duration) error { return nil }
