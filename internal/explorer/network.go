package explorer

import (
	"net/http"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// maxFrontPageProblems bounds networkView.Problems.
const maxFrontPageProblems = 8

// overviews are by ledger name.
type overviews = map[string]result[samples]

type networkView struct {
	Revision uint64       `json:"revision"`
	Ledgers  []ledgerView `json:"ledgers"`
	// RetiredLedgers are in neither the graph nor the totals, and need not answer.
	RetiredLedgers []ledgerView `json:"retired_ledgers,omitempty"`
	// Links has both directions of each link.
	Links []linkView `json:"links"`
	// Problems has the first of ProblemCount findings that need attention.
	Problems     []health.Finding `json:"problems"`
	ProblemCount int              `json:"problem_count"`
	IsDiagnosing bool             `json:"diagnosing,omitempty"`
}

func (v *networkView) setProblems(findings []health.Finding) {
	problems := []health.Finding{}
	var closedChannels []health.Finding // They come last, so that they hide no fault of the network.
	for _, finding := range findings {
		if finding.Condition != health.OK {
			problems = append(problems, finding)
		} else if finding.Cause == health.CauseChannelClosed {
			closedChannels = append(closedChannels, finding)
		}
	}
	problems = append(problems, closedChannels...)
	v.Problems, v.ProblemCount = problems[:min(len(problems), maxFrontPageProblems)], len(problems)
}

type ledgerView struct {
	Name       string       `json:"name"`
	FinalityMs ir.Duration  `json:"finality_ms"`
	IsPaused   bool         `json:"paused,omitempty"`
	IsRetired  bool         `json:"retired,omitempty"`
	IsLoading  bool         `json:"loading,omitempty"`
	Error      string       `json:"error,omitempty"`
	Height     uint64       `json:"height"`
	Cause      health.Cause `json:"cause,omitempty"`

	SavedRate     *float64 `json:"saved_rate"`
	ForwardedRate *float64 `json:"forwarded_rate"`
	ExecutedRate  *float64 `json:"executed_rate"`

	Executed        uint64 `json:"executed"`
	Failed          uint64 `json:"failed"`
	Unsettled       uint64 `json:"unsettled"`
	BacklogBytes    uint64 `json:"backlog_bytes"`
	ReplicasDown    int    `json:"replicas_down"`
	OverdueStreams  int    `json:"overdue_streams"`
	StalledChannels int    `json:"stalled_channels"`
}

func (v *ledgerView) isSilent() bool { return v.IsLoading || v.Error != "" }

// linkView is one direction of a link.
type linkView struct {
	client.Link
	WindowMs ir.Duration `json:"window_ms,omitempty"`
	// Rate counts packets, acknowledgements included.
	Rate *float64 `json:"rate"`
	// Batches and Bytes are the outbox, whose oldest batch is of OldestTime.
	Batches    uint64       `json:"batches"`
	Bytes      uint64       `json:"bytes"`
	OldestTime time.Time    `json:"oldest_time,omitzero"`
	Problem    health.Cause `json:"problem,omitempty"`
	// AvoidedBy lists the sources whose messages avoid the link.
	AvoidedBy []string `json:"avoided_by,omitempty"`
}

func (s *server) getNetwork(*http.Request) (any, error) {
	current, err := s.loadSnapshot()
	if err != nil {
		return nil, err
	}
	return current.encoded, nil
}

func (s *server) describeNetwork(all overviews, findings result[[]health.Finding]) networkView {
	ledgerFindings, linkFindings := map[string]health.Finding{}, map[ir.LinkID]health.Finding{}
	stalledCounts := map[string]int{} // An overview has only the first page of the channels.
	for _, finding := range findings.Value {
		if finding.Cause == health.CauseChannelStalled {
			stalledCounts[finding.Messages.Destination]++
		}
		switch finding.Kind {
		case health.KindLedger:
			ledgerFindings[finding.Name] = finding
		case health.KindLink:
			linkFindings[finding.Link] = finding
		}
	}
	current := s.network.Registry()
	view := networkView{Revision: current.Revision(), Links: []linkView{}, IsDiagnosing: findings.IsLoading}
	for _, ledger := range current.GetAllRecords().Ledgers {
		described := describeLedger(&ledger, all[ledger.Name], ledgerFindings[ledger.Name])
		if described.IsRetired {
			view.RetiredLedgers = append(view.RetiredLedgers, described)
			continue
		}
		described.StalledChannels = max(described.StalledChannels, stalledCounts[ledger.Name])
		view.Ledgers = append(view.Ledgers, described)
		// The findings can be older than the overview.
		condition := ledgerFindings[ledger.Name].Condition
		if described.isSilent() && condition != health.Stuck && condition != health.Unknown {
			view.IsDiagnosing = true
		}
		for _, profile := range current.GetOutbound(ledger.ID) {
			if !profile.Link.Removed {
				view.Links = append(view.Links, describeLink(profile, all[ledger.Name].Value, linkFindings[profile.ID]))
			}
		}
	}
	return view
}

func describeLedger(ledger *registry.Ledger, polled result[samples], finding health.Finding) ledgerView {
	history, overview := polled.Value, polled.Value.getLatest()
	view := ledgerView{
		Name:            ledger.Name,
		FinalityMs:      ledger.FinalityDelay,
		IsPaused:        ledger.Paused,
		IsRetired:       ledger.Phase == registry.PhaseRetired,
		IsLoading:       overview == nil && polled.Error == "",
		Error:           polled.Error,
		Cause:           finding.Cause,
		ReplicasDown:    finding.SilentReplicaCount,
		Height:          overview.GetHeight(),
		Executed:        overview.GetTotals().GetExecuted(),
		Failed:          overview.GetTotals().GetFailed(),
		BacklogBytes:    overview.GetBacklogBytes(),
		StalledChannels: len(overview.GetStalledChannels()),
		SavedRate:       history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetSaved() }),
		ForwardedRate:   history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetForwarded() }),
		ExecutedRate:    history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetExecuted() }),
	}
	for _, stream := range overview.GetStreams() {
		view.Unsettled += stream.Unsettled
		if client.IsStreamStuck(stream) {
			view.OverdueStreams++
		}
	}
	return view
}

func describeLink(profile *registry.Profile, sender samples, finding health.Finding) linkView {
	outbound := client.FindOutboundLink(sender.getLatest(), profile.ID)
	return linkView{
		Problem: finding.Cause, AvoidedBy: finding.AvoidedBy,
		Link:     client.Link{From: profile.From.Name, To: profile.To.Name, Protocol: profile.Link.Protocol},
		WindowMs: profile.Link.ChallengeWindow, Batches: outbound.GetNext() - outbound.GetFirst(), Bytes: outbound.GetBytes(),
		OldestTime: convertTime(outbound.GetOldestTime()),
		Rate:       sender.getRate(func(o *client.Overview) uint64 { return client.FindOutboundLink(o, profile.ID).GetPackets() }),
	}
}

// convertTime returns the zero time for nil.
func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}
