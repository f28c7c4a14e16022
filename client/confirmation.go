package client

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// maxConfirmationAge is how long a poll confirms that the client's registry has every revocation.
const maxConfirmationAge = 2 * revisionPollInterval

// getConfirmationThreshold returns how many of replicaCount replicas must answer a poll: one more than their ledger
// may lose. A lost machine then cannot hide its revocation, because one current replica reports it.
func getConfirmationThreshold(replicaCount int) int { return (replicaCount + 1) / 2 }

func (c *Client) recordConfirmation(polledAt time.Time) {
	c.confirmedUntil.Store(int64(polledAt.Sub(c.createdAt) + maxConfirmationAge))
}

// checkConfirmation returns a retryable failure, and starts a discovery, if replica's certificate may be revoked
// without the client's knowledge. The caller then discards that replica's answer.
func (c *Client) checkConfirmation(replica *endpoint) error {
	if time.Since(c.createdAt) < time.Duration(c.confirmedUntil.Load()) {
		return nil
	}
	c.startDiscovery()
	if replica.isForked.Load() {
		return &replicaError{answered: true, cause: ir.Errorf(ir.CodeUnavailable,
			"the registry has forked: the revisions of replica %s differ from the client's", replica.name)}
	}
	return &replicaError{answered: true, cause: ir.Errorf(ir.CodeUnavailable,
		"replica %s cannot be checked against the revoked certificates: on every ledger, fewer than half of the "+
			"replicas answer a poll for revisions", replica.name)}
}
