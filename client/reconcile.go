package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Reconciliation selects refusals of a restored ledger. By default they are this client's own.
type Reconciliation struct {
	// Channels accepts ordered sends again. Keys treats each unknown free-text idempotency key as new.
	Channels, Keys bool
	// An administrator may set one of these: another client, an application, or all of both.
	Sender, Application string
	AllOwners           bool
}

// ReconcileRestore tells the ledger called ledgerName that the writes of its lost blocks are accounted for.
// Before it reconciles this client's channels, it waits for the results of the client's earlier ordered messages.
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
		// After the reconciliation, ledger would save a pending message, or one of unknown fate, before the lost ones.
		if err := c.awaitPendingSends(ctx, ledger); err != nil {
			return err
		}
		err := c.awaitRecoveries(ctx, ledger)
		if code := ir.GetCode(err); (code == ir.CodePaused || code == ir.CodeBacklogFull) &&
			c.markRolledBackChannels(ctx, ledger, ledgerName) {
			err = c.awaitRecoveries(ctx, ledger)
		}
		if err != nil {
			return err
		}
	}
	reconcile := &ir.Reconcile{
		Sender: scope.Sender, Application: scope.Application, Channels: scope.Channels, Keys: scope.Keys,
	}
	_, err = c.execute(ctx, ledger, reconcile)
	if ir.GetCode(err) == ir.CodeRolledBack && !errors.Is(err, ErrUnknownFate) {
		_, err = c.execute(ctx, ledger, reconcile) // The shared producer has replaced its ID from before the restore.
	}
	if err == nil && coversOwnChannels {
		// The refresh may fail, but the stream of the reconciliation has reported the incarnation.
		refreshed := c.RefreshRegistry(ctx, ledger).GetLedger(ledger).Incarnation
		c.recordReconciliation(ledger, max(refreshed, c.getIncarnationSample(ledger).incarnation))
	}
	return err
}

// markRolledBackChannels makes the current resends to ledger end at their next refusal, if ledger reports that the
// client is unreconciled. Without that refusal, it would end them with ir.CodeRolledBack. It reports whether it did.
func (c *Client) markRolledBackChannels(ctx context.Context, ledger ir.LedgerID, ledgerName string) bool {
	entries := c.channels.listRecovering(ledger) // A later recovery may follow another process's reconciliation.
	overview, err := c.GetOverview(ctx, ledgerName)
	if err != nil || !slices.Contains(overview.GetRestore().GetUnreconciledOwners(), c.Name()) {
		return false
	}
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	for _, entry := range entries {
		entry.MarkRolledBack()
	}
	return true
}

// reconciliation records when ReconcileRestore first covered the client's channels in an incarnation.
type reconciliation struct {
	incarnation ir.Incarnation
	firstAt     time.Time
}

func (c *Client) getReconciliation(ledger ir.LedgerID) reconciliation {
	stored, _ := c.reconciliations.Load(ledger)
	last, _ := stored.(reconciliation)
	return last
}

// recordReconciliation also resumes the channels from ledger, for whose lost messages the caller has accounted.
func (c *Client) recordReconciliation(ledger ir.LedgerID, incarnation ir.Incarnation) {
	last := c.getReconciliation(ledger)
	isFirst := last.firstAt.IsZero() || incarnation > last.incarnation
	if isFirst {
		c.reconciliations.Store(ledger, reconciliation{incarnation: incarnation, firstAt: time.Now()})
	}
	c.channels.updateChannels(ledger, func(entry *channelEntry) { entry.Reconcile(isFirst) })
}
