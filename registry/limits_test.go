package registry_test

import (
	"testing"

	"github.com/fallowmere/hopgate/registry"
)

// A replayed block must have its first effect, and a quota decides what a block stores. No recorded log is large
// enough to reach a default, so the replay fixtures cannot show a change.
func TestDefaultLimitsAreThoseOfRelease635ed7f(t *testing.T) {
	expected := registry.Limits{
		PayloadBytes: 256 << 10, BacklogBytes: 8 << 30, OutboxBytes: 4 << 30, EarlyBytes: 256 << 20,
		DeferredBytes: 256 << 20, HistoryBytes: 128 << 20, EventBytes: 64 << 20,
	}
	if actual := (registry.Limits{}).WithDefaults(); actual != expected {
		t.Errorf("the defaults are %+v, expected %+v; another default must depend on the rules version", actual, expected)
	}
}
