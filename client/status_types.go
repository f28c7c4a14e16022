package client

import (
	"cmp"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// State is a message's state. StateExecuted and StateFailed are terminal.
type State string

// States.
const (
	StatePending State = "pending"
	// StateExecuted includes an execution that ended with an application error.
	StateExecuted State = "executed"
	StateFailed   State = "failed"
)

// Blocker is what a pending message waits for.
type Blocker string

// Blockers.
const (
	BlockedByFinality        Blocker = "finality"
	BlockedByChallengeWindow Blocker = "challenge_window"
	// BlockedByRelay means that the message waits for a relayer, attestors or watchers.
	BlockedByRelay Blocker = "relay"
	// BlockedByLink means that the next link is paused, frozen or removed.
	BlockedByLink        Blocker = "link"
	BlockedByUnreachable Blocker = "ledger_unreachable"
	BlockedByPredecessor Blocker = "channel_predecessor"
	// BlockedByClosedChannel means that an earlier message of the ordered channel has failed, and the source
	// has yet to learn this message's verdict.
	BlockedByClosedChannel Blocker = "channel_closed"
	// BlockedByApplication means that the destination has verified the message, and its application has deferred it.
	BlockedByApplication Blocker = "application"
	// BlockedByRetry means that an attempt is lost or overdue, and the source makes further ones.
	BlockedByRetry  Blocker = "retry"
	BlockedByNoPath Blocker = "no_path"
	// BlockedByDeadline means that the deadline has passed, and the destination has yet to decide.
	BlockedByDeadline Blocker = "deadline"
	// BlockedByOperator means that no ledger can tell the outcome, so the message waits for Client.Resolve.
	BlockedByOperator Blocker = "operator"
)

// Link is one direction of a link.
type Link struct {
	From     string `json:"from"`
	To       string `json:"to"`
	Protocol string `json:"protocol"`
	// Settlement marks the implicit link that carries only expire attempts.
	Settlement bool `json:"settlement,omitempty"`
}

// Hop is one link of a message's path.
type Hop struct {
	Link
	// LinkID tells a removed link from a later one with the same ends.
	LinkID ir.LinkID `json:"-"`
	// Passed is set once the receiver has accepted the hop.
	Passed bool `json:"passed"`
	// Unknown marks a hop that may have been passed: the trace ends at a ledger that does not answer.
	Unknown bool `json:"unknown,omitempty"`
	// Blocked marks a hop that is not passed, on a link that accepts nothing.
	Blocked bool `json:"blocked,omitempty"`
	// Refusal is the code with which the receiver refused the attempt. The hop is then not passed.
	Refusal ir.Code `json:"refusal,omitempty"`
	// WindowEnd is the estimated end of the challenge window of the hop that the message waits for.
	WindowEnd time.Time `json:"window_end,omitzero"`
	// Receipt is the receipt's hash in hexadecimal, once the destination has verified it.
	Receipt string `json:"receipt,omitempty"`
	// Time is the time of the receiver's accepting block, if it is known.
	Time time.Time `json:"time,omitzero"`
}

// Attempt is one try of a message.
type Attempt struct {
	// Number identifies the attempt in proofs and refusals. It is 1 for the first one. Later numbers come from a
	// counter of the stream, so they do not count the message's attempts.
	Number uint64 `json:"number"`
	// Kind is "deliver", "cancel" or "expire".
	Kind string `json:"kind"`
	// Path lists the ledgers, both ends included.
	Path []string  `json:"path"`
	Time time.Time `json:"time,omitzero"`
}

// Status is where a message is, or how it ended.
type Status struct {
	ID    string `json:"id"`
	State State  `json:"status"`
	// OutcomeUnknown marks a pending status that one end has not confirmed: the destination may have
	// decided the message.
	OutcomeUnknown bool `json:"outcome_unknown,omitempty"`
	// Unconfirmed is set with OutcomeUnknown if the source does not answer, or has lost the message.
	Unconfirmed *UnconfirmedOutcome `json:"unconfirmed,omitempty"`
	// Reason says why the message waits or failed, or gives the application's error. For a failed
	// message it is the verdict.
	Reason string `json:"reason"`
	// CongestedQueues is for the result of Client.FindCongestedQueues. No other method sets it.
	CongestedQueues []CongestedQueue `json:"congested_queues,omitempty"`
	// Verdict is the name of the destination's ir.Verdict, or empty while the message is pending.
	Verdict string `json:"verdict,omitempty"`
	// Digest is the message digest in hexadecimal. It is empty once the ledgers have pruned it.
	Digest string `json:"digest,omitempty"`
	// NeedsResolution is set while the source waits for Client.Resolve, even if the destination has a verdict.
	NeedsResolution bool `json:"needs_resolution,omitempty"`
	// Resolved is set once an administrator has settled the message, because its source could not learn the outcome.
	// Verdict is then the administrator's, unless ResolvedVerdict is set.
	Resolved bool `json:"resolved,omitempty"`
	// ResolvedVerdict is the administrator's verdict, which the callback got, if Verdict is the destination's.
	ResolvedVerdict string `json:"resolved_verdict,omitempty"`
	// Result is the application's result.
	Result []byte `json:"result,omitempty"`
	// ResultUnknown marks an execution without its Result or error text, which only the destination keeps.
	ResultUnknown bool      `json:"result_unknown,omitempty"`
	DecidedAt     time.Time `json:"decided_at,omitzero"`
	// Hops is the path of the deciding or the latest attempt. It is empty after pruning, and if the
	// only ledger that knows it is unreachable.
	Hops []Hop `json:"hops"`
	// SavedAt is when the source saved a pending message.
	SavedAt time.Time `json:"saved_at,omitzero"`
	// Attempts holds the first and the latest attempt of a pending message, or the deciding one. It omits an attempt
	// that was never sent, so it is empty while the source withholds the message. Hops is then the planned path.
	// A delivery that waits at the destination replaces a later one.
	Attempts []Attempt `json:"attempts,omitempty"`
	// FollowsFirstAttempt is set if Hops and ExpectedBy are those of the first attempt, because that is in transit
	// and is expected before the latest one, or waits at the destination.
	FollowsFirstAttempt bool `json:"follows_first_attempt,omitempty"`

	// Late marks a pending message that is overdue, or that waits for more than its path's delays. A retry
	// does not clear it. Reason says why.
	Late bool `json:"late,omitempty"`
	// At is the last ledger that is known to have accepted a pending message.
	At        string  `json:"at,omitempty"`
	BlockedBy Blocker `json:"blocked_by,omitempty"`
	// BlockerID is the undecided message at the head of the channel with BlockedByPredecessor, and the failed one
	// with BlockedByClosedChannel. It is empty for messages that were saved under rules version 1.
	BlockerID string `json:"blocker_id,omitempty"`
	// ExpectedBy is when the outcome of the attempt in Hops is final if nothing fails. It is zero for a withheld message.
	ExpectedBy time.Time `json:"expected_by,omitzero"`
	Cancelling bool      `json:"cancelling,omitempty"`

	Sender string `json:"sender,omitempty"`
	// Caller is the client whose call made the application send the message. A status has it until the message settles.
	Caller   string    `json:"caller,omitempty"`
	Channel  string    `json:"channel,omitempty"`
	Ordered  bool      `json:"ordered,omitempty"`
	Deadline time.Time `json:"deadline,omitzero"`
	// Unreachable lists the ledgers that did not answer, so that the status may lack details.
	Unreachable []string `json:"unreachable,omitempty"`
}

func convertLink(link *hopgatev1.Link) Link {
	return Link{From: link.GetFrom(), To: link.GetTo(), Protocol: link.GetProtocol(), Settlement: link.GetSettlement()}
}

func convertPath(path []*hopgatev1.Link) []Hop {
	hops := make([]Hop, len(path))
	for index, link := range path {
		hops[index] = Hop{Link: convertLink(link), LinkID: ir.LinkID(link.Id)}
	}
	return hops
}

func convertAttempt(attempt *hopgatev1.Attempt) Attempt {
	converted := Attempt{Number: attempt.Number, Kind: attempt.Kind, Time: convertTime(attempt.Time)}
	for index, link := range attempt.Path {
		if index == 0 {
			converted.Path = append(converted.Path, link.From)
		}
		converted.Path = append(converted.Path, link.To)
	}
	return converted
}

func (s *Status) setHeader(header *hopgatev1.Header) {
	if header != nil {
		s.Sender, s.Channel, s.Ordered, s.Deadline = header.Sender, header.Channel, header.ChannelSequence > 0, convertTime(header.Deadline)
	}
}

func (s *Status) setVerdict(verdict string, result []byte) {
	switch s.Verdict = verdict; verdict {
	case ir.VerdictExecuted.String():
		s.State, s.Result = StateExecuted, result
	case ir.VerdictApplicationError.String():
		s.State, s.Reason = StateExecuted, verdict
		if len(result) > 0 {
			s.Reason += ": " + string(result)
		}
	default:
		s.State, s.Reason = StateFailed, verdict
	}
}

// setVerdictWithoutResult is setVerdict for a verdict that does not come with its decision's record.
func (s *Status) setVerdictWithoutResult(verdict string) {
	s.setVerdict(verdict, nil)
	s.ResultUnknown = s.State == StateExecuted
}

// setArrival copies what the destination has verified.
func (s *Status) setArrival(destination *hopgatev1.GetDestinationStatusResponse) {
	s.setHeader(destination.Header)
	s.Hops, s.FollowsFirstAttempt = []Hop{}, false
	for _, hop := range destination.Hops {
		s.Hops = append(s.Hops, Hop{
			Link: convertLink(hop.Link), LinkID: ir.LinkID(hop.Link.GetId()),
			Passed: true, Receipt: hop.Receipt, Time: convertTime(hop.ReceivedAt),
		})
	}
	if destination.Attempt != nil && s.Attempts == nil {
		s.Attempts = []Attempt{convertAttempt(destination.Attempt)}
	}
}

// convertSourceStatus returns the status as far as the source knows it.
func convertSourceStatus(source *hopgatev1.SourceStatus) *Status {
	status := &Status{ID: source.Id, State: StatePending, Digest: source.Digest, Resolved: source.Resolved,
		Hops: []Hop{}}
	if source.Verdict != "" {
		status.setVerdictWithoutResult(source.Verdict)
		return status
	}
	status.setHeader(source.Header)
	status.ExpectedBy = convertTime(source.ExpectedBy)
	status.Cancelling, status.Caller = source.Cancelling, source.Caller
	for _, attempt := range source.Attempts {
		if !source.Withheld {
			status.Attempts = append(status.Attempts, convertAttempt(attempt))
		}
		status.Hops = convertPath(attempt.Path)
	}
	if len(source.Attempts) > 0 { // A replica without saved_at always lists the first attempt.
		status.SavedAt = convertTime(cmp.Or(source.SavedAt, source.Attempts[0].Time))
	}
	if source.NeedsResolution {
		status.NeedsResolution, status.OutcomeUnknown, status.Late = true, true, true
		status.BlockedBy, status.ExpectedBy = BlockedByOperator, time.Time{}
		for index := range status.Hops {
			status.Hops[index].Unknown = true
		}
		status.Reason = "the destination cannot tell whether this message executed, and will not execute it now; " +
			"an administrator checks the application there and runs `hopgate resolve`"
	}
	return status
}
