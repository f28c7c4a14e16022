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

// Add adds the values of other.
func (h *Histogram) Add(other Histogram) {
	for bucket, count := range other.BucketCounts {
		h.BucketCounts[bucket] += count
	}
	h.SumSeconds += other.SumSeconds
}

// GetIncrease returns the values that were observed since earlier. It returns false if h does not continue earlier.
func (h *Histogram) GetIncrease(earlier Histogram) (Histogram, bool) {
	increase := Histogram{SumSeconds: h.SumSeconds - earlier.SumSeconds}
	for bucket, count := range earlier.BucketCounts {
		if h.BucketCounts[bucket] < count {
			return Histogram{}, false
		}
		increase.BucketCounts[bucket] = h.BucketCounts[bucket] - count
	}
	return increase, true
}

// GetCount returns the number of values.
func (h *Histogram) GetCount() (total uint64) {
	for _, count := range h.BucketCounts {
		total += count
	}
	return total
}

// FindPercentile returns the bounds of the bucket that has the given percentile. upper is 0 for the last bucket.
func (h *Histogram) FindPercentile(percent uint64) (lower, upper time.Duration) {
	total, cumulative := h.GetCount(), uint64(0)
	for bucket, bound := range Bounds {
		if cumulative += h.BucketCounts[bucket]; 100*cumulative >= percent*total {
			return lower, bound
		}
		lower = bound
	}
	return lower, 0
}
