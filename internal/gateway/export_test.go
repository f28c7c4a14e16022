package gateway

import "testing"

// SetMaxInboundChannels sets the limit until the end of t, which must not be parallel.
func SetMaxInboundChannels(t *testing.T, limit uint64) {
	maxInboundChannels = limit
	t.Cleanup(func() { maxInboundChannels = maxChannels })
}

// RetainedDigests is retainedDigests.
const RetainedDigests = retainedDigests
