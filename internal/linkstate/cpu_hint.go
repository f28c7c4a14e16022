package linkstate

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/ir"
)

// Saturated machines delay a few of their processes without bound, and the sources whose messages avoid those would take
// all CPU that the others give up. So a source on such machines counts the network's common delay as a queue of all its
// messages (journal/decisions/saturated-machines.md). That delay is at most maxCPUDelay at a utilization of 1, and
// 0 at saturatedUtilization, so neither a busy CPU nor a late hub sets this limit by itself.
const saturatedUtilization, maxCPUDelay = 0.80, 5 * ir.Second

// exemptRate is the cost per second below which a source is no cause of that delay.
const exemptRate = 100

// appendCPUHint appends this ledger's hint of congestion.KindCPU, if it has one. That hint is not advertised.
func (s *session) appendCPUHint(hints []congestion.Hint) []congestion.Hint {
	excess := (s.monitor.GetMedianUtilization() - saturatedUtilization) / (1 - saturatedUtilization)
	if excess <= 0 {
		return hints
	}
	hint := congestion.Hint{Queue: congestion.Queue{Kind: congestion.KindCPU, Ledger: s.monitor.config.Ledger}, Time: s.now}
	var delays []ir.Duration
	for _, advertised := range s.database.advertisements {
		var delay ir.Duration
		for _, late := range advertised.hints {
			delay = max(delay, s.gateway.GetLimits().GetDelay(late.Queue))
		}
		delays = append(delays, delay)
	}
	slices.Sort(delays)
	if index := len(delays) - ir.GetCommonLateCount(len(s.registry.Records().Ledgers)); index >= 0 {
		hint.Delay = min(delays[index], ir.Duration(excess*float64(maxCPUDelay)))
	}
	if hint.Delay < congestion.MinDelay {
		return hints
	}
	hint.Share = exemptRate
	return append(hints, hint)
}
