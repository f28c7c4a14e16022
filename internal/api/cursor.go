package api

import (
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// checkCursor fails if a reader that resumes after the cursor would miss entries of the sequence called
// name. first is the entry that it would get next, and last the newest one. The cursor 0 selects the
// oldest retained entry.
//
// The caller must have passed a read barrier: a lagging replica would take a valid cursor to be ahead.
func checkCursor(name string, after, first, last uint64) *ir.Error {
	switch {
	case after > last:
		return ir.Errorf(ir.CodeCursorAhead,
			"after is %d, and the last entry of the %s is %d; the cursor is of another ledger or from before a restore",
			after, name, last)
	case after > 0 && first > after+1:
		return ir.Errorf(ir.CodePruned,
			"after is %d, and the entries %d to %d of the %s are no longer retained; resume after %d to skip them",
			after, after+1, first-1, name, first-1)
	}
	return nil
}

// readInbox returns up to limit entries, from after + 1 on.
func readInbox(gateway inspect.Gateway, after uint64, limit int) (inbox.Page, *ir.Error) {
	answer, err := gateway.QueryApplication(inbox.Name, inbox.EncodeRead(after, limit))
	if err != nil {
		return inbox.Page{}, err
	}
	page, decodeErr := inbox.DecodePage(answer)
	if decodeErr != nil {
		return inbox.Page{}, ir.AsError(decodeErr, ir.CodeInternal)
	}
	return page, checkCursor("inbox", after, page.First, page.Last)
}

// queryApplication answers a raw query. A read of the inbox has the cursor rules of readInbox.
func queryApplication(gateway inspect.Gateway, application string, request []byte) ([]byte, *ir.Error) {
	if after, _, err := inbox.DecodeRead(request); application == inbox.Name && err == nil {
		if _, refusal := readInbox(gateway, after, 0); refusal != nil {
			return nil, refusal
		}
	}
	return gateway.QueryApplication(application, request)
}

// locateLog returns the location of a page of log, from after + 1 on.
func locateLog(gateway inspect.Gateway, log inspect.Log, after uint64) (inspect.Page, *ir.Error) {
	name := "event log"
	if log == inspect.LogHistory {
		name = "history"
	}
	page := gateway.LocateLog(log, after, maxPageBytes)
	return page, checkCursor(name, after, page.First, page.Next-1)
}

// listRefusals returns up to limit refusals, from after + 1 on.
func listRefusals(gateway inspect.Gateway, after uint64, limit int) ([]inspect.Refusal, *ir.Error) {
	first, next := gateway.GetRefusalBounds()
	return gateway.ListRefusals(after, limit), checkCursor("refusal log", after, first, next-1)
}
