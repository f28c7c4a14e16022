package governance

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxFanOutWork leaves a quarter of a handler's 16 MiB to its state. With sendWork it also bounds the number of sends.
	maxFanOutWork = 12 << 20
	// sendWork exceeds the work that the gateway counts for a send without its payload.
	sendWork = 4 << 10
)

// Values of Progress.Stop.
const (
	// StopTransient is a refusal that ends by itself, behind actions none of which has failed.
	StopTransient = "transient"
	// StopPermanent is any other refusal, or an action that has failed.
	StopPermanent = "permanent"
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
	// Stop is the kind of Failure. Versions before 5 do not set it.
	Stop string `json:"stop,omitempty"`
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
	// isResumable is set from version 5 on: the fan-out records each Progress.Stop, and may take several handlers.
	isResumable         bool
	sentCount, sentWork int
	unsent              app.Unsent
	// transientErr is a refusal that ends by itself, or nil.
	transientErr error
}

func (a Application) newFanOut() fanOut { return fanOut{isResumable: a.getNumber() >= 5} }

// voteResult is the result of a deciding remote vote, or of a resume message, that has left actions for a resume message.
type voteResult struct {
	app.Unsent
	NeedsResume bool `json:"resumes"`
}

// requestResume sends home a message that continues the fan-out, and that is deferred there until it can.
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

// needsResume reports whether a resume message must follow the handler of a remote vote or of a resume message.
func (f *fanOut) needsResume() bool { return f.isBlocked() || f.isResumable && f.transientErr != nil }

func (f *fanOut) encodeResumeRequest() []byte {
	return app.EncodeJSON(voteResult{Unsent: f.unsent, NeedsResume: true})
}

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

// sendActions sends the actions that a ledger has not executed: behind its pending ones, or else on a new ordered
// channel. A refusal stops only that ledger's fan-out.
func (f *fanOut) sendActions(ctx app.Context, proposal Proposal, progress Progress) {
	if progress.Failure, progress.Stop = "", ""; progress.Pending == 0 {
		progress.Round++
	}
	for index := progress.Executed + progress.Pending; index < len(proposal.Actions); index++ {
		if err := f.sendMessage(ctx, app.Send{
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
			stop := StopPermanent
			if app.IsDeferral(err) {
				f.transientErr, stop = err, StopTransient
			}
			if f.isResumable {
				progress.Stop = stop
			}
			break
		}
		progress.Pending++
	}
	app.Store(ctx, getProgressKey(proposal.Number, progress.Ledger), progress)
}

// sendMessage defers a message above maxFanOutWork, because a handler that exceeds the gateway's limit has no effect.
func (f *fanOut) sendMessage(ctx app.Context, send app.Send) error {
	work := sendWork + len(send.Payload)
	if f.isResumable && f.sentWork+work > maxFanOutWork {
		return app.Deferf("one handler sends at most %d bytes of actions", maxFanOutWork)
	}
	_, err := ctx.Send(send)
	if err == nil {
		f.sentCount, f.sentWork = f.sentCount+1, f.sentWork+work
	}
	return err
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

// resumeByCall continues with each ledger that lacks actions. The request may replace the timeout, because one below
// a path's floor would be refused on every resume.
func (a Application) resumeByCall(ctx app.Context, request Request) ([]byte, error) {
	sends := a.newFanOut()
	if err := sends.resumeProposal(ctx, request, func(Progress) bool { return true }); err != nil {
		return nil, err
	}
	return a.reportFanOut(&sends)
}

// resumeByMessage is deferred until it can send an action, and asks for a repeat while a transient refusal remains. It
// omits the ledgers with StopPermanent, so a proposal has at most one repeat per action and ledger.
func (a Application) resumeByMessage(ctx app.Context, proposal uint64) ([]byte, error) {
	sends := a.newFanOut()
	err := sends.resumeProposal(ctx, Request{Proposal: proposal}, func(progress Progress) bool { return progress.Stop != StopPermanent })
	switch {
	case err != nil:
		return nil, err
	case sends.needsResume() && !sends.isBlocked():
		return sends.encodeResumeRequest(), nil
	}
	return a.reportFanOut(&sends)
}

func (f *fanOut) resumeProposal(ctx app.Context, request Request, isSelected func(Progress) bool) error {
	proposal, err := loadProposal(ctx, request.Proposal)
	if err != nil {
		return err
	}
	proposal.TimeoutMS = cmp.Or(request.TimeoutMS, proposal.TimeoutMS)
	for _, progress := range listProgress(ctx, proposal) {
		switch missingCount := len(proposal.Actions) - progress.Executed; {
		case missingCount <= 0 || !isSelected(progress):
		case progress.Pending == 0 || progress.Stop == StopTransient:
			f.sendActions(ctx, proposal, progress)
		case progress.Failure != "" && f.isResumable:
			f.unsent.Add(missingCount, progress.Ledger,
				fmt.Errorf("resume again when its %d pending actions have an outcome", progress.Pending))
		}
	}
	if f.sentCount+f.unsent.Count == 0 {
		return errors.New("no ledger's fan-out has stopped")
	}
	return nil
}
