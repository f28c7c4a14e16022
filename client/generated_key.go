package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

const (
	generatedKeyPrefix = "hk1."
	// generatedKeyLifetime is the time from a key's generation to its expiry.
	generatedKeyLifetime = ir.ProducerRetention
)

var generatedKeyPattern = regexp.MustCompile(`^hk1\.([0-9]{1,3})\.([1-9][0-9]{11,14})\.[0-9A-Za-z]{26}$`)

// generatedKey is what an idempotency key of the form hk1.INCARNATION.EXPIRY.RANDOM states.
type generatedKey struct {
	incarnation ir.Incarnation
	expiry      ir.Time
}

// NewIdempotencyKey returns a key for one write to the ledger called ledgerName. It carries the ledger's incarnation
// and an expiry in 24 hours, so no repeat runs the write again, however late and whatever the ledger has lost.
func (c *Client) NewIdempotencyKey(ctx context.Context, ledgerName string) (string, error) {
	ledger, incarnation, err := c.fetchIncarnation(ctx, ledgerName)
	if err != nil {
		return "", err
	}
	expiry := c.clocks.getLedgerTime(ledger, time.Now()).Add(generatedKeyLifetime)
	key := fmt.Sprintf("%s%d.%d.%s", generatedKeyPrefix, incarnation, expiry, rand.Text()[:26])
	c.generatedKeys.setValue(key, true)
	return key, nil
}

// parseGeneratedKey returns nil, nil for a free-text key.
func parseGeneratedKey(key string) (*generatedKey, error) {
	if !strings.HasPrefix(key, generatedKeyPrefix) {
		return nil, nil
	}
	if fields := generatedKeyPattern.FindStringSubmatch(key); fields != nil {
		incarnation, _ := strconv.Atoi(fields[1]) // The pattern bounds both numbers.
		expiry, _ := strconv.ParseUint(fields[2], 10, 64)
		if incarnation <= int(ir.MaxIncarnation) {
			return &generatedKey{incarnation: ir.Incarnation(incarnation), expiry: ir.Time(expiry)}, nil
		}
	}
	return nil, ir.Errorf(ir.CodeInvalidArgument,
		"idempotency key %.80q starts with %q, but is not a complete generated key", key, generatedKeyPrefix)
}

// clampValidUntil returns the nearest time with which the transaction ends no later than the key, and the ledger's
// record of it ends later. A repeat therefore finds that record or has expired.
func (k *generatedKey) clampValidUntil(validUntil ir.Time) ir.Time {
	return min(max(validUntil, k.expiry.Add(1-ir.ProducerRetention)), k.expiry)
}
