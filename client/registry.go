package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// refreshInterval is the shortest time between refreshes that unknown names cause.
	refreshInterval = time.Second
	// refreshLedgerCount is the number of ledgers that RefreshRegistry asks.
	refreshLedgerCount = 5
)

// RefreshRegistry asks some ledgers, first those in preferred, for newer revisions and returns the
// newest registry. Ledgers that do not answer within twice FailoverTimeout are ignored.
func (c *Client) RefreshRegistry(ctx context.Context, preferred ...ir.LedgerID) *registry.Registry {
	newest, _ := c.ConfirmRegistry(ctx, preferred...)
	return newest
}

// ConfirmRegistry is RefreshRegistry, and also reports whether any ledger has answered.
func (c *Client) ConfirmRegistry(ctx context.Context, preferred ...ir.LedgerID) (_ *registry.Registry, isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*c.config.FailoverTimeout)
	defer cancel()
	current, ledgers := c.Registry(), map[ir.LedgerID]bool{}
	candidates := append([]ir.LedgerID{}, preferred...)
	for _, ledger := range current.Records().Ledgers {
		candidates = append(candidates, ledger.ID)
	}
	var group sync.WaitGroup
	var hasAnswer atomic.Bool
	for _, ledger := range candidates {
		if len(ledgers) < refreshLedgerCount && !ledgers[ledger] && current.GetLedger(ledger) != nil {
			ledgers[ledger] = true
			group.Go(func() {
				if c.readRevisions(ctx, ledger) == nil {
					hasAnswer.Store(true)
				}
			})
		}
	}
	group.Wait()
	return c.Registry(), hasAnswer.Load()
}

// fetchRevisions applies the revisions that ledger has and the client lacks, as far as it can get
// and verify them.
func (c *Client) fetchRevisions(ctx context.Context, ledger ir.LedgerID) {
	_ = c.readRevisions(ctx, ledger) // After an error the client keeps its registry.
}

// readRevisions is fetchRevisions with its error.
func (c *Client) readRevisions(ctx context.Context, ledger ir.LedgerID) error {
	return c.applyRevisionPages(func(page *hopgatev1.ListRevisionsRequest) (*hopgatev1.ListRevisionsResponse, error) {
		return read(ctx, c, ledger, service.ListRevisions, page)
	})
}

type revisionPageFetcher func(*hopgatev1.ListRevisionsRequest) (*hopgatev1.ListRevisionsResponse, error)

func (c *Client) applyRevisionPages(fetchPage revisionPageFetcher) error {
	for {
		after := c.Registry().Revision()
		response, err := fetchPage(&hopgatev1.ListRevisionsRequest{After: after})
		if err != nil {
			return err
		}
		if c.applyRevisions(after, response.Revisions) != nil {
			return c.reloadRevisions(fetchPage)
		}
		if len(response.Revisions) > 0 && c.Registry().Revision() < response.Revision {
			continue
		}
		if registry.Term(response.FenceTerm) > c.Registry().GetTerm() {
			return c.reloadRevisions(fetchPage) // The move may have a number that the client has.
		}
		return nil
	}
}

// reloadRevisions reads a ledger's revisions from number 1 on. It takes them if a move of the sequencer has omitted
// one that the client has, and fails if they differ otherwise.
func (c *Client) reloadRevisions(fetchPage revisionPageFetcher) error {
	next := c.Registry().Genesis()
	for isComplete := false; !isComplete; {
		response, err := fetchPage(&hopgatev1.ListRevisionsRequest{After: next.Revision()})
		if err == nil {
			next, err = next.ApplyAll(response.Revisions)
		}
		if err != nil {
			return err
		}
		isComplete = len(response.Revisions) == 0 || next.Revision() >= response.Revision
	}
	c.revisionMutex.Lock()
	defer c.revisionMutex.Unlock()
	if next.Supersedes(c.Registry()) {
		c.installRegistry(next)
	}
	if current := c.Registry(); !current.Extends(next) && !next.Extends(current) {
		return ir.Errorf(ir.CodeInvalidRevision, "the ledger's revisions differ from the client's")
	}
	return nil
}

// applyRevisions applies those of revisions, from number after + 1 on, that the client lacks.
func (c *Client) applyRevisions(after uint64, revisions [][]byte) error {
	c.revisionMutex.Lock()
	defer c.revisionMutex.Unlock()
	current := c.Registry()
	next, err := current.ApplyAll(revisions[min(current.Revision()-after, uint64(len(revisions))):])
	if err == nil {
		c.installRegistry(next)
	}
	return err
}

// installRegistry also closes the connections to each replica whose certificate next revokes. It needs revisionMutex.
func (c *Client) installRegistry(next *registry.Registry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.registry.Swap(next)
	for name, replica := range c.endpoints {
		if next.GetGeneration(name) > current.GetGeneration(name) {
			replica.closeSockets()
		}
	}
}

// observeRevision catches up in the background if ledger has a newer revision than the client.
func (c *Client) observeRevision(ledger ir.LedgerID, revision uint64) {
	if revision > c.Registry().Revision() && c.catchingUp.CompareAndSwap(false, true) {
		go func() {
			defer c.catchingUp.Store(false)
			c.fetchRevisions(c.lifetime, ledger)
		}()
	}
}

// resolve calls lookUp, and calls it again with a refreshed registry if the error may come from an old one.
func resolve[T any](ctx context.Context, c *Client, lookUp func(*registry.Registry) (T, error), preferred ...ir.LedgerID) (T, error) {
	value, err := lookUp(c.Registry())
	if code := ir.GetCode(err); code != ir.CodeUnknownLedger && code != ir.CodeUnknownLink && code != ir.CodeTooLarge {
		return value, err
	}
	c.refreshForUnknownName(ctx, preferred...)
	return lookUp(c.Registry())
}

// refreshForUnknownName is RefreshRegistry at most once per refreshInterval.
func (c *Client) refreshForUnknownName(ctx context.Context, preferred ...ir.LedgerID) {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	if time.Since(c.refreshedAt) >= refreshInterval {
		c.RefreshRegistry(ctx, preferred...)
		c.refreshedAt = time.Now()
	}
}

func (c *Client) resolveLedger(ctx context.Context, name string) (ir.LedgerID, error) {
	return resolve(ctx, c, func(current *registry.Registry) (ir.LedgerID, error) { return current.ResolveLedger(name) })
}

// ParseMessageID parses "source/destination/application/sequence".
func (c *Client) ParseMessageID(ctx context.Context, text string) (ir.MessageID, error) {
	return resolve(ctx, c, func(current *registry.Registry) (ir.MessageID, error) { return current.ParseMessageID(text) })
}

// FormatMessageID is the inverse of ParseMessageID.
func (c *Client) FormatMessageID(id ir.MessageID) string { return c.Registry().FormatMessageID(id) }

// resolveMessageID returns the text of id, and fails unless both of its ledgers are registered.
func (c *Client) resolveMessageID(ctx context.Context, id ir.MessageID) (string, error) {
	return resolve(ctx, c, func(current *registry.Registry) (string, error) {
		text := current.FormatMessageID(id)
		_, err := current.ParseMessageID(text)
		return text, err
	}, id.Source, id.Destination)
}

// ListRevisions returns the number of the revision in force on the ledger called ledgerName, and one
// page of its signed revisions from number after + 1 on. It does not verify them.
func (c *Client) ListRevisions(ctx context.Context, ledgerName string, after uint64) (revision uint64, signed [][]byte, err error) {
	response, err := readByName(ctx, c, ledgerName, service.ListRevisions, &hopgatev1.ListRevisionsRequest{After: after})
	return response.GetRevision(), response.GetRevisions(), err
}

// GetFenceTerm returns the lowest term of the sequencer whose revisions the ledger called ledgerName takes.
func (c *Client) GetFenceTerm(ctx context.Context, ledgerName string) (registry.Term, error) {
	response, err := readByName(ctx, c, ledgerName, service.ListRevisions, &hopgatev1.ListRevisionsRequest{After: math.MaxUint64})
	return registry.Term(response.GetFenceTerm()), err
}
