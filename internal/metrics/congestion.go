package metrics

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// isCongested reports whether the ledger limits link, or itself if link is 0.
func (s *ledgerState) isCongested(link ir.LinkID) bool {
	return slices.ContainsFunc(s.Congestion, func(hint ir.CongestionHint) bool {
		return hint.Link == link &&
			hint.Rate > 0
	})
}

func (s *ledgerState) emitCongestion(output emitter) {
	output.emitFlag("ledger_congested", "1 while the ledger limits the rate of its sources.", s.isCongested(0))
	for _, inbound := range s.Inbound {
		s.labelLink(output, inbound.Link).emitFlag("link_congested",
			"1 while the receiver limits the rate of the link's sources.", s.isCongested(inbound.Link))
	}
	for _, hint := range s.Congestion {
		subject, prefix := output, "ledger"
		if hint.Link != 0 {
			subject, prefix = s.labelLink(output, hint.Link), "link"
		}
		subject.emitGauge(prefix+"_congestion_delay_seconds", "Longest recent delay, as reported to the sources.",
			hint.Delay.Std().Seconds())
		if hint.Rate > 0 {
			subject.emitGauge(prefix+"_congestion_source_rate", "Messages per second to which each source is limited.",
				float64(hint.Rate))
		}
	}
}
