package client

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// RecordSend makes the client remember a send that was confirmed age ago.
func (c *Client) RecordSend(id ir.MessageID, digest ir.Hash, age time.Duration) {
	c.sent.setValue(id, sentMessage{digest: digest, confirmedAt: time.Now().Add(-age)})
}
