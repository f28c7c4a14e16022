package api

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func (c converter) convertRestore(restore inspect.Restore) *hopgatev1.Restore {
	if restore.Incarnation == 0 {
		return nil
	}
	return &hopgatev1.Restore{
		Incarnation:    uint32(restore.Incarnation),
		Time:           convertTime(restore.Time),
		PendingSources: convertAll(restore.PendingSources, c.GetLedgerName),
		UnknownRanges: convertAll(restore.UnknownRanges, func(unknown inspect.SequenceRange) *hopgatev1.SequenceRange {
			return &hopgatev1.SequenceRange{
				Source:      c.GetLedgerName(unknown.Stream.Source),
				Destination: c.GetLedgerName(unknown.Stream.Destination),
				Application: unknown.Stream.Application,
				First:       unknown.First,
				Last:        unknown.Last,
			}
		}),
		UnreconciledOwners:     restore.UnreconciledOwners,
		UnreconciledKeyClients: restore.UnreconciledKeyClients,
	}
}
