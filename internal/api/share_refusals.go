package api

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// reportShareRefusals calls OnRefusal if response refuses an operation because its sender has used up a share.
func (s *server) reportShareRefusals(c *caller, response []byte) {
	for _, code := range []ir.Code{ir.CodeBacklogFull, ir.CodeRateLimited} {
		// Most responses have no error, and need no decoding on the actor's thread.
		if s.OnRefusal == nil || !bytes.Contains(response, []byte(code)) {
			continue
		}
		decoded, _ := ir.DecodeResponse(response) // The gateway has encoded it.
		hasCode := func(result ir.OperationResult) bool { return result.Err != nil && result.Err.Code == code }
		if hasCode(ir.OperationResult{Err: decoded.Err}) || slices.ContainsFunc(decoded.Results, hasCode) {
			s.OnRefusal(c.Identity, code)
		}
	}
}
