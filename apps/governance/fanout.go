package governance

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// Execution is one action of a passed proposal.
type Execution struct {
	Proposal uint64 `json:"proposal"`
	Rank     uint64 `json:"rank"`
	// Index is the action's position in the proposal, from 0.
	Index int `json:"index"`
	Action
}

// Progress is the state of a proposal's fan-out to one ledger. The executed actions are a prefix.
type Progress struct {
	Ledger   string `json:"ledger"`
	Executed int    `json:"executed"`
	Pending  int    `json:"pending"`
	// Failure says why the fan-out stopped. The resume method sends the remaining actions.
	Failure string `json:"failure,omitempty"`
	// Round counts the ordered channels used: a failure closes one for good.
	Round int `json:"round"`
}

func getProgressKey(proposal uint64, ledger string) string {
	return fmt.Sprintf("1/progress/%d/%s", proposal, ledger)
}

func getParameterKey(home, key string) string { return "1/parameter/" + home + "/" + key }

func getExecutedKey(home string, proposal uint64) string {
	return fmt.Sprintf("1/executed/%s/%d", home, proposal)
}

// executeAction sets a parameter, unless a proposal that passed later has overtaken this one.
func executeAction(ctx app.Context, home string, execution Execution) {
	if current, _ := app.Load[Execution](ctx, getParameterKey(home, execution.Key)); current.Rank <= execution.Rank {
		app.Store(ctx, getParameterKey(home, execution.Key), execution)
	}
	indices, _ := app.Load[[]int](ctx, getExecutedKey(home, execution.Proposal))
	app.Store(ctx, getExecutedKey(home, execution.Proposal), append(indices, execution.Index))
}

// fanOut is the sends of one handler.
type fanOut struct {
	sentCount int
	unsent    app.Unsent
	// transientErr is a refusal that ends by itself, or nil.
	transientErr error
}

// voteResult is the result of a deciding remote vote none of whose proposal's actions could be sent for now.
type voteResult struct {
	app.Unsent
	NeedsResume bool `json:"resumes"`
}

// requestResume sends home a message that starts the fan-out, and that is deferred there until it can.
func requestResume(ctx app.Context, home string, proposal uint64, outcome app.Outcome) error {
	if result, _ := app.DecodeJSON[voteResult](outcome.Result); !result.NeedsResume {
		return nil
	}
	_, err := ctx.Send(app.Send{
		Destination: home, Timeout: ir.MaxTimeout.Std(), Payload: app.EncodeJSON(payload{Resume: proposal}),
	})
	if ir.GetCode(err) == ir.CodeNoPath {
		return app.Deferf("%v", err)
	}
	return err
}

// isBlocked reports whether nothing could be sent for now.
func (f *fanOut) isBlocked() bool { return f.sentCount == 0 && f.transientErr != nil }

// reportFanOut returns the handler's result. If nothing could be sent for now, the handler is rolled back: a call
// fails, and a message waits. Otherwise the refused ledgers must not hold up the others, and are reported.
func (a Application) reportFanOut(sends *fanOut) ([]byte, error) {
	switch {
	case a.getNumber() == 1:
		return nil, nil
	case sends.isBlocked():
		return nil, fmt.Errorf("the proposal's actions cannot be sent: %w", sends.transientErr)
	}
	return sends.unsent.Encode(), nil
}

func (f *fanOut) startProposal(ctx app.Context, proposal Proposal) {
	for index, action := range proposal.Actions {
		executeAction(ctx, ctx.Ledger(), Execution{Proposal: proposal.Number, Rank: proposal.Rank, Index: index, Action: action})
	}
	for _, ledger := range ctx.Ledgers() {
		if ledger != ctx.Ledger() {
			f.sendActions(ctx, proposal, Progress{Ledger: ledger})
		}
	}
}

// sendActions sends the actions that a ledger has not executed, on a new ordered channel. A refusal
// stops only that ledger's fan-out.
func (f *fanOut) sendActions(ctx app.Context, proposal Proposal, progress Progress) {
	progress.Round, progress.Failure = progress.Round+1, ""
	for index := progress.Executed; index < len(proposal.Actions); index++ {
		if _, err := ctx.Send(app.Send{
			Destination: progress.Ledger, Channel: fmt.Sprintf("proposal-%d.%d", proposal.Number, progress.Round), Ordered: true,
			Timeout: time.Duration(proposal.TimeoutMS) * time.Millisecond,
			Payload: app.EncodeJSON(payload{Execution: &Execution{
				Proposal: proposal.Number,
				Rank:     proposal.Rank,
				Index:    index,
				Action:   proposal.Actions[index],
			}}),
		}); err != nil {
			progress.Failure = fmt.Sprintf("action %d: %v", index+1, err)
			f.unsent.Add(len(proposal.Actions)-index, progress.Ledger, err)
			if app.IsDeferral(err) {
				f.transientErr = err
			}
			break
		}
		progress.Pending++
		f.sentCount++
	}
	app.Store(ctx, getProgressKey(proposal.Number, progress.Ledger), progress)
}

// listProgress covers every other ledger, including those that were added after the proposal passed.
func listProgress(view app.View, proposal Proposal) (list []Progress) {
	for _, ledger := range view.Ledgers() {
		if ledger != view.Ledger() && proposal.State == StatePassed {
			progress, _ := app.Load[Progress](view, getProgressKey(proposal.Number, ledger))
			progress.Ledger = ledger
			list = append(list, progress)
		}
	}
	return list
}

// appendRetiredProgress adds the stored progress of the ledgers that view.Ledgers omits since their retirement began.
func appendRetiredProgress(list []Progress, view app.View, proposal Proposal) []Progress {
	isListed := map[string]bool{}
	for _, progress := range list {
		isListed[getProgressKey(proposal.Number, progress.Ledger)] = true
	}
	view.Scan(getProgressKey(proposal.Number, ""), "", func(key string, _ []byte) bool {
		if !isListed[key] {
			progress, _ := app.Load[Progress](view, key)
			list = append(list, progress)
		}
		return true
	})
	return list
}

// resumeFanOut continues with each ledger that lacks actions and has none pending. The request
// may replace the timeout, because one below a path's floor would be refused on every resume.
func (a Application) resumeFanOut(ctx app.Context, request Request) ([]byte, error) {
	proposal, err := loadProposal(ctx, request.Proposal)
	if err != nil {
		return nil, err
	}
	proposal.TimeoutMS = cmp.Or(request.TimeoutMS, proposal.TimeoutMS)
	var sends fanOut
	for _, progress := range listProgress(ctx, proposal) {
		if progress.Pending == 0 && progress.Executed < len(proposal.Actions) {
			sends.sendActions(ctx, proposal, progress)
		}
	}
	if sends.sentCount+sends.unsent.Count == 0 {
		return nil, errors.New("no ledger's fan-out has stopped")
	}
	return a.reportFanOut(&sends)
}
