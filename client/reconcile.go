package client

import (
	"cmp"
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Reconciliation selects refusals of a restored ledger. By default they are this client's own.
type Reconciliation struct {
	// Channels accepts ordered sends again. Keys treats each unknown idempotency key as new.
	Channels, Keys bool
	// An administrator may set one of these: another client, an application, or all of both.
	Sender, Application string
	AllOwners           bool
}

// ReconcileRestore tells the ledger called ledgerName that the writes of its lost blocks are accounted for.
func (c *Client) ReconcileRestore(ctx context.Context, ledgerName string, scope Reconciliation) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err := cmp.Or(err, checkText("sender", scope.Sender), checkText("application", scope.Application)); err != nil {
		return err
	}
	switch hasOwner := scope.Sender != "" || scope.Application != ""; {
	case hasOwner && scope.AllOwners:
		return ir.Errorf(ir.CodeInvalidArgument, "AllOwners cannot be combined with Sender or Application")
	case !hasOwner && !scope.AllOwners:
		scope.Sender = c.Name()
	}
	coversOwnChannels := scope.Channels && (scope.AllOwners || scope.Sender == c.Name())
	if coversOwnChannels {
		// After the reconciliation, ledger would save a message of unknown fate before the lost ones.
		if err := c.awaitResubmissions(ctx, ledger); err != nil {
			return err
		}
	}
	_, err = c.execute(ctx, ledger, &ir.Reconcile{
		Sender: scope.Sender, Application: scope.Application, Channels: scope.Channels, Keys: scope.Keys,
	})
	if err == nil && coversOwnChannels {
		c.reconciledAt.Store(ledger, time.Now())
	}
	return err
}

// isReconciled reports whether the client has reconciled its channels of ledger after since.
func (c *Client) isReconciled(ledger ir.LedgerID, since time.Time) bool {
	stored, _ := c.reconciledAt.Load(ledger)
	reconciledAt, _ := stored.(time.Time)
	return reconciledAt.After(since)
}
