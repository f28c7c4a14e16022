package agent

import "github.com/fallowmere/hopgate/ir"

// memoSize is the number of results in each of a memo's two generations.
const memoSize = 2048

// memo caches the recent results of an asynchronous function and merges concurrent calls.
type memo[K comparable, V any] struct {
	// isValid reports whether a cached value may still be used.
	isValid           func(K, V) bool
	current, previous map[K]V
	waiting           map[K][]func(V, *ir.Error)
}

// get calls done with the cached value of key, or else with the result of one call of compute.
func (m *memo[K, V]) get(key K, done func(V, *ir.Error), compute func(finish func(V, *ir.Error))) {
	value, ok := m.current[key]
	if !ok {
		value, ok = m.previous[key]
	}
	if ok && m.isValid(key, value) {
		done(value, nil)
		return
	}
	if m.waiting == nil {
		m.waiting = map[K][]func(V, *ir.Error){}
	}
	m.waiting[key] = append(m.waiting[key], done)
	if len(m.waiting[key]) > 1 {
		return
	}
	compute(func(value V, err *ir.Error) {
		callbacks := m.waiting[key]
		delete(m.waiting, key)
		if err == nil {
			m.store(key, value)
		}
		for _, callback := range callbacks {
			callback(value, err)
		}
	})
}

func (m *memo[K, V]) store(key K, value V) {
	if m.current == nil || len(m.current) >= memoSize {
		m.previous, m.current = m.current, map[K]V{}
	}
	m.current[key] = value
}

func (m *memo[K, V]) delete(key K) {
	delete(m.current, key)
	delete(m.previous, key)
}

func (m *memo[K, V]) clear() { m.current, m.previous = nil, nil }
