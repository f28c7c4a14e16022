package sim

import (
	"slices"
	"time"
)

// drawChance returns true with a probability of percent / 100.
func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }

// drawDuration returns a uniform duration in [0, limit).
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// drawElement returns one of elements, which must not be empty.
func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

// drawPermutation returns a shuffled copy of elements.
func drawPermutation[T any](s *simulation, elements []T) []T {
	shuffled := slices.Clone(elements)
	s.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

// requireValue returns value, and panics if the simulator's own operation failed with err.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
