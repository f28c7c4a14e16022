package client

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// NewIdempotencyKey returns a key for one write to the ledger called ledgerName. It carries the ledger's incarnation
// and an expiry in 24 hours, so no repeat runs the write again, however late and whatever the ledger has lost.
func (c *Client) NewIdempotencyKey(ctx context.Context, ledgerName string) (string, error) {
	ledger, incarnation, err := c.fetchIncarnation(ctx, ledgerName)
	if err != nil {
		return "", err
	}
	expiry := c.clocks.getLedgerTime(ledger, time.Now()).Add(ir.GeneratedKeyLifetime)
	key := ir.GeneratedKey{Incarnation: incarnation, Expiry: expiry}.Format(rand.Text()[:26])
	c.generatedKeys.setValue(key, true)
	return key, nil
}
