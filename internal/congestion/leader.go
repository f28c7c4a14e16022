package congestion

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// repeatInterval is the least time between two reports of a ledger, and between two notices in its log.
const repeatInterval ir.Duration = 450

// Leader is the part of flow control that only a ledger's leader has. The zero value is that of a new leader.
type Leader struct {
	Monitor   Monitor
	Admission Admission

	// reports has the last report of each ledger, this one included.
	reports               map[ir.LedgerID]report
	reportedAt, noticedAt ir.Time
	// notice is the transaction that Update returned last, until it is admitted.
	notice []byte
}

type report struct {
	hints     Hints
	expiresAt ir.Time
}

// ReceiveReport stores a report from the authenticated process replica. A ledger can report only on itself
// and on the links into it, so its report affects no path that avoids it.
func (l *Leader) ReceiveReport(current *registry.Registry, replica string, encoded []byte, now ir.Time) error {
	decoded, err := ir.DecodeTransaction(encoded)
	if err != nil {
		return err
	}
	notice, isNotice := decoded.(*ir.CongestionNotice)
	if !isNotice || len(notice.Hints) == 0 {
		return errors.New("the load report has no hints")
	}
	ledger := notice.Hints[0].Ledger
	if current.GetLedger(ledger) == nil || !slices.Contains(current.GetValidators(ledger).Members, replica) {
		return fmt.Errorf("%s reports on ledger %d, and is not a replica of it", replica, ledger)
	}
	for _, hint := range notice.Hints {
		profile := current.GetProfile(hint.Link)
		if hint.Ledger != ledger || hint.ExtraFloor != 0 || hint.Link != 0 &&
			(profile == nil || profile.To.ID != ledger) {
			return fmt.Errorf("the hint %+v is not one of ledger %d about itself or a link into it", hint, ledger)
		}
	}
	slices.SortFunc(notice.Hints, compareHints)
	isRepeat := func(a, b ir.CongestionHint) bool { return compareHints(a, b) == 0 }
	l.storeReport(ledger, slices.Clone(slices.CompactFunc(notice.Hints, isRepeat)), now)
	return nil
}

func (l *Leader) storeReport(ledger ir.LedgerID, hints Hints, now ir.Time) {
	if l.reports == nil {
		l.reports = map[ir.LedgerID]report{}
	}
	l.reports[ledger] = report{hints: hints, expiresAt: now.Add(HintLifetime)}
}

// Update ends an interval of measurement of the ledger self, and returns what its leader has to send and to log.
func (l *Leader) Update(
	current *registry.Registry, self ir.LedgerID, sample Sample, now ir.Time,
) (output statemachine.LoadReport) {
	own := l.Monitor.update(current, self, sample, l.Admission.limiter.Hints, now)
	if delete(l.reports, self); len(own) > 0 {
		l.storeReport(self, own, now)
		if now.Sub(l.reportedAt) >= repeatInterval {
			l.reportedAt, output.Recipients = now, l.listRecipients(current, self, now)
			output.Report = (&ir.CongestionNotice{Hints: own[:min(len(own), ir.MaxCongestionHints)]}).Encode()
		}
	}
	maps.DeleteFunc(l.reports, func(_ ir.LedgerID, r report) bool { return now >= r.expiresAt })
	if len(l.reports)+len(l.Admission.limiter.Hints) == 0 || now.Sub(l.noticedAt) < repeatInterval {
		return output
	}
	var hints Hints
	for _, r := range l.reports {
		hints = append(hints, r.hints...)
	}
	slices.SortFunc(hints, compareHints)
	hints = hints[:min(len(hints), ir.MaxCongestionHints)]
	l.Admission.setHints(hints, now)
	l.notice, l.noticedAt = (&ir.CongestionNotice{Hints: hints}).Encode(), now
	output.Transaction = l.notice
	return output
}

func (l *Leader) listRecipients(
	current *registry.Registry, self ir.LedgerID, now ir.Time,
) (recipients []statemachine.Recipient) {
	ledgers := current.Records().Ledgers
	for index := range ledgers {
		if id := ledgers[index].ID; id != self && l.Monitor.interestedUntil[id] > now {
			recipients = append(recipients, statemachine.Recipient{Ledger: id,
				Replicas: current.GetValidators(id).Members})
		}
	}
	return recipients
}

// AdmitNotice accepts only the transaction of the last Update, and only once.
func (l *Leader) AdmitNotice(encoded []byte) *ir.Error {
	if !slices.Equal(encoded, l.notice) {
		return ir.Errorf(ir.CodeUnauthorized, "only a leader makes congestion notices")
	}
	l.notice = nil
	return nil
}
