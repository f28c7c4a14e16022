package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// minDegradedDelay is the reported delay from which a slow link needs attention.
const minDegradedDelay = 5 * time.Second

// avoidance is the sources that avoid one link, and the entry of the first.
type avoidance struct {
	sources []string
	entry   *hopgatev1.AvoidedLink
}

func collectAvoidances(observed Observation) map[ir.LinkID]avoidance {
	avoidances := map[ir.LinkID]avoidance{}
	for _, source := range observed.Registry.Records().Ledgers {
		for _, entry := range observed.Ledgers[source.Name].Overview.GetAvoidedLinks() {
			id := ir.LinkID(entry.GetLink().GetId())
			if known := avoidances[id]; !slices.Contains(known.sources, source.Name) {
				avoidances[id] = avoidance{sources: append(known.sources, source.Name), entry: cmp.Or(known.entry, entry)}
			}
		}
	}
	return avoidances
}

// describeAvoidance completes the finding of a link that sources avoid, and that has no other problem.
func (a avoidance) describeAvoidance(profile *registry.Profile, finding *Finding) {
	delay := time.Duration(a.entry.DelayMs) * time.Millisecond
	reason := "acknowledgements of messages that took it are overdue"
	switch cause := a.entry.Cause; {
	case cause == inspect.AvoidedAfterTimeout:
	case cause == ir.LinkLimited.String():
		reason = "they have had to refuse sends for it"
	case delay > 0:
		reason = fmt.Sprintf("%s reports that it is about %s late", a.entry.Reporter, delay.Round(time.Second))
	case cause == ir.LinkSlow.String():
		reason = a.entry.Reporter + " reports that it has caught up after a fault, and holds it down"
	default:
		reason = fmt.Sprintf("%s reports it as %s", a.entry.Reporter, cause)
	}
	finding.Problem = *newProblem(CauseLinkAvoided, "it is avoided by %s: %s", formatNames(a.sources), reason)
	if a.entry.Since != nil {
		finding.Since = a.entry.Since.AsTime()
	}
	if delay >= minDegradedDelay {
		finding.Condition = Degraded
		finding.Remedy = fmt.Sprintf("check the link's rate limit, and the bandwidth and CPU of %s and of %s",
			profile.To.Name, formatNames(profile.GetRelayers()))
	}
}
