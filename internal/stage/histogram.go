package stage

import "time"

// Bounds are the inclusive upper bounds of a Histogram's buckets.
var Bounds = [...]time.Duration{
	time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	75 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 10 * time.Second, time.Minute,
}

// Histogram is a distribution of durations.
type Histogram struct {
	// BucketCounts is not cumulative. Its last element is for values above every bound.
	BucketCounts [len(Bounds) + 1]uint64
	SumSeconds   float64
}

// Observe adds a duration.
func (h *Histogram) Observe(duration time.Duration) {
	bucket := 0
	for bucket < len(Bounds) && duration > Bounds[bucket] {
		bucket++
	}
	h.BucketCounts[bucket]++
	h.SumSeconds += duration.Seconds()
}
