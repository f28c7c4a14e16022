package client

import (
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// messageCacheCapacity is the least number of recent messages that a messageCache keeps.
const messageCacheCapacity = 1 << 16

// messageCache holds a value per message.
type messageCache[Value any] = generationalCache[ir.MessageID, Value]

// generationalCache holds two generations of at most messageCacheCapacity entries. The zero value is empty.
type generationalCache[Key comparable, Value any] struct {
	mutex             sync.Mutex
	current, previous map[Key]Value
}

func (m *generationalCache[Key, Value]) setValue(id Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current == nil || len(m.current) >= messageCacheCapacity {
		m.previous, m.current = m.current, make(map[Key]Value, len(m.current))
	}
	m.current[id] = value
}

// getValue returns the zero value for an ID that is not cached.
func (m *generationalCache[Key, Value]) getValue(id Key) Value {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if value, ok := m.current[id]; ok {
		return value
	}
	return m.previous[id]
}
