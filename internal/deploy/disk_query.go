package deploy

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/registry"
)

// diskQueryTimeout covers reading a log of several GB.
const diskQueryTimeout = 15 * time.Second

// DiskQuery is the body of a request to netdir.DiskQueryPath. The answer is true if the disk of Replica is an original
// with every block of the backup that Position and EncodedSpans describe. Their zero values match any original.
type DiskQuery struct {
	Replica      string           `json:"replica"`
	Position     storage.Position `json:"position"`
	EncodedSpans []byte           `json:"encoded_spans"`
	// MinGenerations has the lowest disk generation of an original, by replica. The next start erases an earlier disk.
	MinGenerations map[string]uint32 `json:"min_generations,omitempty"`
}

// CountOriginalDisks sends query for each of the stopped replicas called names, and counts the answers that are true.
func CountOriginalDisks(ctx context.Context, credentials *keys.Credentials, current *registry.Registry, names []string, query DiskQuery) int {
	ctx, cancel := context.WithTimeout(ctx, diskQueryTimeout)
	defer cancel()
	var originalCount atomic.Int32
	_ = forEach(names, func(name string) error {
		if (&prober{credentials}).isDiskOriginal(ctx, current, name, query) {
			originalCount.Add(1)
		}
		return nil
	})
	return int(originalCount.Load())
}

// isDiskOriginal sends query to the replicas on the host of the one called name, until one answers.
func (p *prober) isDiskOriginal(ctx context.Context, current *registry.Registry, name string, query DiskQuery) (isOriginal bool) {
	query.Replica = name
	body, _ := json.Marshal(query) // Its types cannot fail.
	host := current.GetProcess(name).Host
	for _, process := range current.Records().Processes {
		if process.Host != host || process.APIAddress == "" {
			continue
		}
		answer, err := p.sendWithoutTimeout(ctx, http.MethodPost, &process, netdir.DiskQueryPath, body)
		if err == nil && json.Unmarshal(answer, &isOriginal) == nil {
			return isOriginal
		}
	}
	return false
}
