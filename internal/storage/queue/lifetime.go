package queue

import (
	"strings"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// longLifetime is the number of commits after which a record counts as long-lived.
const longLifetime = 4

// lifetimeProbe follows one record of a queue at a time from its commit to its release. It affects
// only the layout, so it is not stored.
type lifetimeProbe struct {
	// index is that record, or 0.
	index, commitNumber uint64
	isLong              bool
}

func (p *lifetimeProbe) observeCommit(commitNumber uint64, bounds queueBounds) {
	isOld := p.index > 0 && commitNumber-p.commitNumber >= longLifetime
	switch {
	case bounds.first == bounds.next:
		*p = lifetimeProbe{}
	case p.index < bounds.first:
		*p = lifetimeProbe{index: bounds.next - 1, commitNumber: commitNumber, isLong: isOld}
	case isOld:
		p.isLong = true
	}
}

func isCold(queueName string) bool { return strings.HasPrefix(queueName, statemachine.ColdPrefix) }

// getKind returns the name that queues with similar records share.
func getKind(queueName string) string {
	if isCold(queueName) {
		return queueName
	}
	kind, _, _ := strings.Cut(queueName, "/")
	return kind
}

// getGroup returns the name of the queues whose records are expected to be released at about the
// same age as those of q. It is empty for a short-lived queue.
func (q *fileQueue) getGroup() string {
	if !q.isCold && !q.lifetime.isLong {
		return ""
	}
	return getKind(q.name)
}

// sumGroupSizes returns the retained bytes of each group.
func (s *Store) sumGroupSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, queue := range s.queues {
		sizes[queue.getGroup()] += int64(queue.Size())
	}
	return sizes
}
