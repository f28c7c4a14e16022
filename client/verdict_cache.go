package client

import (
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// verdictCacheCapacity is the least number of recently returned verdicts that a Client keeps.
const verdictCacheCapacity = 1 << 16

// verdictCache holds the verdicts that a Client has returned, in two generations of at most
// verdictCacheCapacity entries. The zero value is empty.
type verdictCache struct {
	mutex             sync.Mutex
	current, previous map[ir.MessageID]string
}

func (v *verdictCache) addVerdict(id ir.MessageID, verdict string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.current == nil || len(v.current) >= verdictCacheCapacity {
		v.previous, v.current = v.current, map[ir.MessageID]string{}
	}
	v.current[id] = verdict
}

// getVerdict returns "" for an ID that is not cached.
func (v *verdictCache) getVerdict(id ir.MessageID) string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if verdict, ok := v.current[id]; ok {
		return verdict
	}
	return v.previous[id]
}
