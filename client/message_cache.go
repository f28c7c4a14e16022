package client

import (
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// messageCacheCapacity is the least number of recent messages that a messageCache keeps.
const messageCacheCapacity = 1 << 16

// messageCache holds a value per message, in two generations of at most messageCacheCapacity entries.
// The zero value is empty.
type messageCache[Value any] struct {
	mutex             sync.Mutex
	current, previous map[ir.MessageID]Value
}

func (m *messageCache[Value]) setValue(id ir.MessageID, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current == nil || len(m.current) >= messageCacheCapacity {
		m.previous, m.current = m.current, make(map[ir.MessageID]Value, len(m.current))
	}
	m.current[id] = value
}

// getValue returns the zero value for an ID that is not cached.
func (m *messageCache[Value]) getValue(id ir.MessageID) Value {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if value, ok := m.current[id]; ok {
		return value
	}
	return m.previous[id]
}
