// Package governance collects votes from all ledgers on a proposal's home ledger, and executes a
// passed proposal's actions, in order, on every ledger.
//
// An action sets a parameter. Each home ledger has its own namespace of parameters, so one
// ledger's proposals cannot change another's.
package governance

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// Name is the application's name.
const Name = "governance"

// Limits and defaults.
const (
	MaxActions          = 32
	MaxTextSize         = 1024
	MaxWeight           = 1 << 32
	DefaultVotingPeriod = 7 * 24 * time.Hour
	MaxVotingPeriod     = 49 * 24 * time.Hour
)

// States of a Proposal.
const (
	StateVoting   = "voting"
	StatePassed   = "passed"
	StateRejected = "rejected"
)

// Request is the JSON input of a call or a query. docs/guide/applications.md lists each method's fields.
type Request struct {
	Method string `json:"method"`
	// Home is the proposal's ledger; empty means this one.
	Home           string   `json:"home,omitempty"`
	Proposal       uint64   `json:"proposal,omitempty"`
	Title          string   `json:"title,omitempty"`
	Actions        []Action `json:"actions,omitempty"`
	Threshold      uint64   `json:"threshold,omitempty"`
	VotingPeriodMS uint32   `json:"voting_period_ms,omitempty"`
	TimeoutMS      uint32   `json:"timeout_ms,omitempty"`
	Support        *bool    `json:"support,omitempty"`
	Account        string   `json:"account,omitempty"`
	Weight         uint64   `json:"weight,omitempty"`
	Key            string   `json:"key,omitempty"`
}

// Action sets a parameter.
type Action struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// Proposal is a proposal on its home ledger. The first side whose weight reaches Threshold decides it.
type Proposal struct {
	Number    uint64    `json:"proposal"`
	Title     string    `json:"title"`
	Actions   []Action  `json:"actions"`
	Threshold uint64    `json:"threshold"`
	ClosesAt  time.Time `json:"closes_at"`
	// TimeoutMS is the timeout of the actions' messages; 0 is the gateway's default.
	TimeoutMS uint32 `json:"timeout_ms,omitempty"`
	Yes       uint64 `json:"yes"`
	No        uint64 `json:"no"`
	State     string `json:"state"`
	// Rank is the proposal's position among those that passed. A parameter keeps the highest rank's value.
	Rank uint64 `json:"rank,omitempty"`
}

type vote struct {
	Proposal uint64 `json:"proposal"`
	Voter    string `json:"voter"`
	Weight   uint64 `json:"weight"`
	Support  bool   `json:"support"`
}

// payload has exactly one field set.
type payload struct {
	Vote      *vote      `json:"vote,omitempty"`
	Execution *Execution `json:"execution,omitempty"`
	// Resume is a proposal whose fan-out the home ledger could not finish when it counted the deciding vote.
	Resume uint64 `json:"resume,omitempty"`
}

// Keys of the state. The version is in every key.
const (
	keyProposalCount = "1/proposal-count"
	keyPassedCount   = "1/passed-count"
	prefixProposal   = "1/proposal/"
	prefixWeight     = "1/weight/"
)

func getProposalKey(number uint64) string { return fmt.Sprint(prefixProposal, number) }

// loadProposal returns a proposal, which is rejected if its voting period ended without a decision.
func loadProposal(view app.View, number uint64) (Proposal, error) {
	proposal, ok := app.Load[Proposal](view, getProposalKey(number))
	if !ok {
		return proposal, fmt.Errorf("%s has no proposal %d", view.Ledger(), number)
	}
	if proposal.State == StateVoting && view.Time().After(proposal.ClosesAt) {
		proposal.State = StateRejected
	}
	return proposal, nil
}

// Application implements app.Application.
type Application struct {
	// number selects an earlier version, unless it is 0. In version 1 a client without a weight has weight 1, and
	// only the proposal query shows a refused fan-out. Up to version 2 a method ignores the keys of the others, and
	// a deciding remote vote is not counted while no action can be sent, and a proposal requests no block.
	// Version 4 differs from version 3 only in its migration, which requests those blocks. Up to version 4 a fan-out
	// is resumed by itself at most once, and has no bound per handler.
	number uint32
}

func (a Application) getNumber() uint32 { return cmp.Or(a.number, 5) }

// GetVersion implements app.Versioned.
func (a Application) GetVersion() app.Version {
	version := app.Version{Number: a.getNumber()}
	if version.Number > 1 {
		version.Previous = Application{number: version.Number - 1}
	}
	if version.Number == 4 {
		version.Migrate, version.GetDeadline = copyKey, getVotingDeadline
	}
	return version
}

func copyKey(key string, value []byte, set func(string, []byte)) error {
	set(key, value)
	return nil
}

// getVotingDeadline returns the end of the voting period if key is that of an undecided proposal.
func getVotingDeadline(key string, value []byte) time.Time {
	if strings.HasPrefix(key, prefixProposal) {
		if proposal, err := app.DecodeJSON[Proposal](value); err == nil && proposal.State == StateVoting {
			return proposal.ClosesAt
		}
	}
	return time.Time{}
}

// Name implements app.Application.
func (Application) Name() string { return Name }

// OnCall implements app.Application.
func (a Application) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	request, err := a.decodeRequest(call.Input)
	switch {
	case err != nil:
		return nil, err
	case request.Method == "vote":
		return a.castVote(ctx, call.Sender, request)
	case request.Method != "propose" && request.Method != "set_weight" && request.Method != "resume":
		return nil, fmt.Errorf("method %q is not propose, vote, set_weight or resume", request.Method)
	case !call.Administrator:
		return nil, fmt.Errorf("only an administrator may call %s", request.Method)
	case cmp.Or(request.Home, ctx.Ledger()) != ctx.Ledger():
		return nil, newHomeError(request)
	case time.Duration(request.TimeoutMS)*time.Millisecond > ir.MaxTimeout.Std():
		return nil, fmt.Errorf("timeout_ms is %d, the limit is %d", request.TimeoutMS, ir.MaxTimeout)
	case request.Method == "propose":
		return a.propose(ctx, request)
	case request.Method == "resume":
		return a.resumeByCall(ctx, request)
	case request.Account == "" || request.Weight > MaxWeight:
		return nil, fmt.Errorf("set_weight needs an account and a weight of at most %d", uint64(MaxWeight))
	}
	app.Store(ctx, prefixWeight+request.Account, request.Weight)
	return nil, nil
}

func newHomeError(request Request) error {
	return fmt.Errorf("method %s runs only on the home ledger; send it to %q", request.Method, request.Home)
}

func (a Application) propose(ctx app.Context, request Request) ([]byte, error) {
	if request.Threshold == 0 || len(request.Actions) == 0 || len(request.Actions) > MaxActions {
		return nil, fmt.Errorf("propose needs a threshold above 0 and 1 to %d actions", MaxActions)
	}
	if limit := MaxVotingPeriod.Milliseconds(); int64(request.VotingPeriodMS) > limit && a.getNumber() >= 5 {
		return nil, fmt.Errorf("voting_period_ms is %d, the limit is %d", request.VotingPeriodMS, limit)
	}
	for index, action := range request.Actions {
		if action.Key == "" || max(len(request.Title), len(action.Key)+len(action.Value)) > MaxTextSize {
			return nil, fmt.Errorf("action %d needs a key; a title, or a key with its value, has at most %d bytes", index+1, MaxTextSize)
		}
	}
	proposal := Proposal{
		Number: app.AllocateNumber(ctx, keyProposalCount),
		Title:  request.Title, Actions: request.Actions, Threshold: request.Threshold,
		ClosesAt:  ctx.Time().Add(cmp.Or(time.Duration(request.VotingPeriodMS)*time.Millisecond, DefaultVotingPeriod)),
		TimeoutMS: request.TimeoutMS, State: StateVoting,
	}
	app.Store(ctx, getProposalKey(proposal.Number), proposal)
	if a.getNumber() >= 3 {
		ctx.RequestBlock(proposal.ClosesAt)
	}
	return app.EncodeJSON(map[string]uint64{"proposal": proposal.Number}), nil
}

// castVote uses the weight that an administrator has given the voter on this ledger.
func (a Application) castVote(ctx app.Context, voter string, request Request) ([]byte, error) {
	weight, isSet := app.Load[uint64](ctx, prefixWeight+voter)
	switch {
	case request.Support == nil:
		return nil, errors.New("vote needs support: true or false")
	case request.Proposal == 0:
		return nil, errors.New("vote needs a proposal number")
	case weight == 0 && a.getNumber() > 1:
		return nil, fmt.Errorf("%s is not a voter on %s; an administrator adds one with set_weight",
			voter, ctx.Ledger())
	case !isSet:
		weight = 1
	}
	cast := vote{Proposal: request.Proposal, Voter: voter, Weight: weight, Support: *request.Support}
	if home := cmp.Or(request.Home, ctx.Ledger()); home != ctx.Ledger() {
		_, err := ctx.Send(app.Send{
			Destination: home, Timeout: ir.Duration(request.TimeoutMS).Std(), Payload: app.EncodeJSON(payload{Vote: &cast}),
		})
		return nil, err
	}
	return a.countVote(ctx, ctx.Ledger(), cast)
}

// countVote counts one vote per voter and ledger.
func (a Application) countVote(ctx app.Context, ledger string, cast vote) ([]byte, error) {
	key := fmt.Sprintf("1/vote/%d/%s/%s", cast.Proposal, ledger, cast.Voter)
	proposal, err := loadProposal(ctx, cast.Proposal)
	switch {
	case err != nil:
		return nil, err
	case proposal.State != StateVoting:
		return nil, fmt.Errorf("proposal %d is %s already", proposal.Number, proposal.State)
	case ctx.Get(key) != nil:
		return nil, fmt.Errorf("%s on %s has voted on proposal %d already", cast.Voter, ledger, proposal.Number)
	case cast.Support:
		proposal.Yes += min(cast.Weight, MaxWeight)
	default:
		proposal.No += min(cast.Weight, MaxWeight)
	}
	sends := a.newFanOut()
	if proposal.Yes >= proposal.Threshold {
		proposal.State, proposal.Rank = StatePassed, app.AllocateNumber(ctx, keyPassedCount)
		sends.startProposal(ctx, proposal)
	} else if proposal.No >= proposal.Threshold {
		proposal.State = StateRejected
	}
	app.Store(ctx, key, cast.Support)
	app.Store(ctx, getProposalKey(proposal.Number), proposal)
	if sends.needsResume() && ledger != ctx.Ledger() && a.getNumber() >= 3 {
		// A deferral would let a later vote, or the end of the period, decide the proposal.
		return sends.encodeResumeRequest(), nil
	}
	return a.reportFanOut(&sends)
}

// OnMessage counts a vote or executes an action.
func (a Application) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	received, err := app.DecodeJSON[payload](message.Payload)
	switch {
	case err != nil:
		return nil, err
	case received.Vote != nil:
		return a.countVote(ctx, message.ID.Source, *received.Vote)
	case received.Resume != 0:
		return a.resumeByMessage(ctx, received.Resume)
	case received.Execution == nil:
		return nil, errors.New("the payload has neither a vote nor an execution")
	}
	executeAction(ctx, message.ID.Source, *received.Execution)
	return nil, nil
}

// OnOutcome records the progress of a fan-out. A voter reads a vote's outcome from its message's status.
func (a Application) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	sent, err := app.DecodeJSON[payload](message.Payload)
	if sent.Vote != nil && a.getNumber() >= 3 {
		return requestResume(ctx, message.ID.Destination, sent.Vote.Proposal, outcome)
	}
	if sent.Resume != 0 && a.getNumber() >= 5 {
		return requestResume(ctx, message.ID.Destination, sent.Resume, outcome)
	}
	if err != nil || sent.Execution == nil {
		return err
	}
	key := getProgressKey(sent.Execution.Proposal, message.ID.Destination)
	progress, _ := app.Load[Progress](ctx, key)
	progress.Pending--
	if outcome.Verdict.IsExecuted() {
		progress.Executed++
	}
	if !outcome.Verdict.IsExecuted() && a.getNumber() >= 5 {
		if progress.Stop == StopTransient {
			progress.Failure = ""
		}
		progress.Stop = StopPermanent
	}
	if progress.Failure == "" && outcome.Verdict != ir.VerdictExecuted && outcome.Verdict != ir.VerdictChannelClosed {
		progress.Failure = fmt.Sprintf("action %d: %s", sent.Execution.Index+1, outcome.Verdict)
	}
	app.Store(ctx, key, progress)
	return nil
}
