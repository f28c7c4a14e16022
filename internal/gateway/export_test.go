package gateway

import "testing"

// SetMaxOwnedChannels sets the limit until the end of t, which must not be parallel.
func SetMaxOwnedChannels(t *testing.T, limit uint64) {
	previous := maxOwnedChannels
	maxOwnedChannels = limit
	t.Cleanup(func() { maxOwnedChannels = previous })
}

// RetainedDigests is retainedDigests.
const RetainedDigests = retainedDigests
