package bench

import (
	"encoding/json"
	"math"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// Infinite stands for an infinite time in a report, because JSON has no infinity.
const Infinite = math.MaxFloat64

// Significant digits of histograms. The timeline has one histogram per second, so it uses fewer.
const (
	fineDigits   = 3
	coarseDigits = 2
)

// histogram is a mergeable distribution of microseconds, some of which may be infinite.
type histogram struct {
	finite        *hdrhistogram.Histogram
	infiniteCount int64
}

type encodedHistogram struct {
	// Finite is in HdrHistogram's compressed V2 format.
	Finite        string `json:"finite"`
	InfiniteCount int64  `json:"infinite_count"`
}

func newHistogram(digits int) histogram {
	return histogram{finite: hdrhistogram.New(1, (MaxDuration + 31*24*time.Hour).Microseconds(), digits)}
}

func (h *histogram) recordValue(microseconds float64) {
	if microseconds >= float64(infiniteOverhead) || h.finite.RecordValue(int64(microseconds)) != nil {
		h.infiniteCount++
	}
}

func (h *histogram) add(other histogram) {
	h.infiniteCount += other.infiniteCount
	if other.finite == nil {
		return
	}
	if h.finite == nil {
		h.finite = other.finite.Clone()
	} else {
		h.infiniteCount += h.finite.Merge(other.finite)
	}
}

// MarshalJSON implements json.Marshaler.
func (h histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedHistogram{Finite: string(encoded), InfiniteCount: h.infiniteCount})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *histogram) UnmarshalJSON(text []byte) error {
	var encoded encodedHistogram
	err := json.Unmarshal(text, &encoded)
	if err == nil {
		h.infiniteCount = encoded.InfiniteCount
		h.finite, err = hdrhistogram.Decode([]byte(encoded.Finite))
	}
	if h.getFiniteCount() == 0 {
		h.finite = nil // Most shards of a large network send nothing, and an empty histogram is large.
	}
	return err
}

// Percentiles are in milliseconds, rounded up to the histogram's precision, or Infinite. They are
// 0 if there are no values.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99_9"`
	Max  float64 `json:"max"`
}

func (h *histogram) getFiniteCount() int64 {
	if h.finite == nil {
		return 0
	}
	return h.finite.TotalCount()
}

func (h *histogram) getCount() int64 { return h.getFiniteCount() + h.infiniteCount }

func (h *histogram) getPercentiles() Percentiles {
	getValue := func(permille int64) float64 {
		switch rank := (h.getCount()*permille + 999) / 1000; {
		case rank == 0:
			return 0
		case rank > h.getFiniteCount():
			return Infinite
		default:
			return float64(h.finite.ValueAtPercentile(100*float64(rank)/float64(h.getFiniteCount()))) / 1000
		}
	}
	return Percentiles{P50: getValue(500), P99: getValue(990), P999: getValue(999), Max: getValue(1000)}
}
