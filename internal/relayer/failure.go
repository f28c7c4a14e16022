package relayer

import "github.com/fallowmere/hopgate/internal/probe"

// listFailures returns each link's latest error since its receiver last advanced.
func (r *relayer) listFailures() (failures []probe.LinkFailure) {
	now := r.host.Env.Elapsed()
	for _, served := range r.senders {
		for _, l := range served.links {
			if l.first < l.next {
				failures = l.lastFailure.AppendReport(failures, l.id, now)
			}
		}
	}
	return failures
}
