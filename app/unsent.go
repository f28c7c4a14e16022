package app

import (
	"encoding/json"

	"github.com/fallowmere/hopgate/ir"
)

// maxUnsentReasonSize lets an Unsent fit in a result even if JSON escapes each byte of its reason.
const maxUnsentReasonSize = 160

// Unsent reports the messages that a handler went on without, because Send refused them. With these
// keys in a handler's JSON output or result, `hopgate send --wait` and `hopgate call --wait` exit with 1.
type Unsent struct {
	Count int `json:"unsent_messages,omitempty"`
	// Reason is the first refusal.
	Reason string `json:"unsent_reason,omitempty"`
}

// Add records that count messages to destination were not sent because of err.
func (u *Unsent) Add(count int, destination string, err error) {
	if u.Count == 0 {
		u.Reason = ir.TruncateText(destination+": "+err.Error(), maxUnsentReasonSize)
	}
	u.Count += count
}

// Encode returns the report as a handler's output, or nil if every message was sent.
func (u *Unsent) Encode() []byte {
	if u.Count == 0 {
		return nil
	}
	return EncodeJSON(u)
}

// DecodeUnsent returns the report in a handler's output, or the zero value if it has none.
func DecodeUnsent(output []byte) (unsent Unsent) {
	if json.Unmarshal(output, &unsent) != nil {
		return Unsent{}
	}
	return unsent
}
