package governance

import (
	"cmp"
	"fmt"

	"github.com/fallowmere/hopgate/app"
)

// Report is the response to the proposal query: the votes, and one view of the whole fan-out.
type Report struct {
	Proposal
	// CompleteCount is the number of other ledgers that have executed every action.
	CompleteCount int        `json:"complete"`
	FanOut        []Progress `json:"fan_out,omitempty"`
}

// Query implements app.Application.
func (a Application) Query(view app.View, encoded []byte) ([]byte, error) {
	request, err := a.decodeRequest(encoded)
	if err != nil {
		return nil, err
	}
	home := cmp.Or(request.Home, view.Ledger())
	switch request.Method {
	case "proposal":
		if home != view.Ledger() {
			return nil, newHomeError(request)
		}
		proposal, err := loadProposal(view, request.Proposal)
		report := Report{Proposal: proposal, FanOut: appendRetiredProgress(listProgress(view, proposal), view, proposal)}
		for _, progress := range report.FanOut {
			if progress.Executed == len(proposal.Actions) {
				report.CompleteCount++
			}
		}
		return app.EncodeJSON(report), err
	case "parameter":
		execution, ok := app.Load[Execution](view, getParameterKey(home, request.Key))
		if !ok {
			return nil, fmt.Errorf("no proposal of %s has set parameter %q on %s", home, request.Key, view.Ledger())
		}
		return app.EncodeJSON(execution), nil
	case "executed":
		indices, _ := app.Load[[]int](view, getExecutedKey(home, request.Proposal))
		return app.EncodeJSON(append([]int{}, indices...)), nil
	}
	return nil, fmt.Errorf("method %q is not proposal, parameter or executed", request.Method)
}
