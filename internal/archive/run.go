package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/signature"
)

const (
	// pollInterval is the time between progress reports and between checks for new ledgers.
	pollInterval       = time.Second
	signatureCacheSize = 1 << 10
)

// Options configure Run.
type Options struct {
	// Client must be an administrator's.
	Client *client.Client
	// Ledgers names the ledgers to copy. Empty means all, with those that are added later.
	Ledgers []string
	// Follow keeps copying, across outages, until the context ends.
	Follow bool
	// ReplacesOwner takes the ledgers' archive cursors from the archive that owns them.
	ReplacesOwner bool
	// Logf gets warnings, concurrently.
	Logf func(format string, arguments ...any)
	// OnProgress gets the number of messages copied so far.
	OnProgress func(messageCount uint64)
}

// Result is what one run copied from one ledger.
type Result struct {
	Ledger       string `json:"ledger"`
	RecordCount  uint64 `json:"records"`
	MessageCount uint64 `json:"messages"`
	// LastIndex is the index of the ledger's last record that is archived or in a gap.
	LastIndex uint64 `json:"last_index"`
	Gaps      []Gap  `json:"gaps,omitempty"`
	// IsSkipped is set for a retired ledger that does not answer.
	IsSkipped bool   `json:"skipped,omitempty"`
	Error     string `json:"error,omitempty"`
}

// Run copies the ledgers' history concurrently, and returns one result per ledger. Without Follow,
// one ledger's failure does not stop the others. With Follow, a failure that a retry cannot fix
// ends the run, so that a supervisor notices it.
func (a *Archive) Run(ctx context.Context, options Options) ([]*Result, error) {
	if _, err := options.Client.RefreshRegistry(ctx).ResolveLedgers(options.Ledgers); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		results  []*Result
		failures []error
		mutex    sync.Mutex
		copiers  sync.WaitGroup
	)
	signatures := signature.NewVerifier(signatureCacheSize)
	seenCount := 0
	startCopiers := func() {
		current := options.Client.Registry()
		for ledgers := current.GetAllRecords().Ledgers; seenCount < len(ledgers); seenCount++ {
			ledger := &ledgers[seenCount]
			if len(options.Ledgers) > 0 && !slices.Contains(options.Ledgers, ledger.Name) {
				continue
			}
			c := &copier{
				Options:    options,
				archive:    a,
				ledger:     ledger,
				signatures: signatures,
				registry:   current.Genesis(),
				result:     Result{Ledger: ledger.Name},
			}
			results = append(results, &c.result)
			copiers.Go(func() {
				if err := c.run(ctx); err != nil {
					mutex.Lock()
					defer mutex.Unlock()
					c.result.Error, failures = err.Error(), append(failures, fmt.Errorf("ledger %s: %w", ledger.Name, err))
					if options.Follow {
						cancel()
					}
				}
			})
		}
	}
	startCopiers()
	if !options.Follow {
		go func() {
			copiers.Wait()
			cancel()
		}()
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			copiers.Wait()
			return results, errors.Join(failures...)
		case <-ticker.C:
			options.OnProgress(a.messageCount.Load())
			if options.Follow {
				startCopiers()
			}
		}
	}
}
