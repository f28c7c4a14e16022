package relayer

import (
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/registry"
)

// link is what the sublinks of one direction of a link share. One relayer delivers all of them.
type link struct {
	profile  *registry.Profile
	host     *agent.Host
	sender   *sender
	receiver *receiver
	source   agent.Source
	sublinks []*sublink
	// isActive is false for a standby that only watches the link.
	isActive bool
	contention
}

func (l *link) isServed() bool { return l.sender.rank >= 0 && !l.profile.Link.Removed }

func (l *link) getName() string { return l.host.Registry().FormatLink(l.profile.ID) }

func (l *link) setActive(isActive bool) {
	l.isActive = isActive
	for _, served := range l.sublinks {
		served.clearQueue()
		served.isSynced, served.isStalled, served.isPollDue = false, false, true
	}
	l.sender.updateSubscription()
	l.receiver.pollLinks()
}
