package registrycmd

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/protocol/standard"
)

const (
	restoreCommandName  = "restore"
	restoreTimeout      = time.Minute
	restoreSkipInterval = 500 * time.Millisecond
)

func newLedgerRestoreCommand(c *command.Context) *cobra.Command {
	restore := func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		ledgers, err := operator.RestoreLedgers(ctx)
		if err != nil {
			return err
		}
		for _, restored := range ledgers {
			c.Logf("Ledger %[1]s continues as incarnation %[2]d, with sequences above %[3]d. "+
				"`hopgate ledger losses %[1]s` lists the messages to reconcile. It refuses ordered sends and "+
				"unknown idempotency keys until `hopgate ledger reconcile %[1]s`.",
				restored.Name, restored.Incarnation, restored.Incarnation.GetOffset())
		}
		if operator.IsOffline() {
			c.Logf("No ledger runs, so only %s has this revision.", c.Directory)
		}
		c.Logf("If the replicas run from other directories, copy the revisions directory of %s into each BEFORE you "+
			"start them, and then run `hopgate ledger finish-restore %s` here.", c.Directory, strings.Join(arguments, " "))
		return nil
	}
	restoreCommand := newChangeCommand(c, restoreCommandName+" LEDGER...",
		"Start a new incarnation of ledgers that lost final blocks", cobra.MinimumNArgs(1), restore)
	runChange := restoreCommand.RunE
	restoreCommand.RunE = func(running *cobra.Command, names []string) error {
		ctx, cancel := context.WithCancel(running.Context())
		var skipper sync.WaitGroup
		defer skipper.Wait()
		defer cancel()
		skipper.Go(func() { skipRestoredWitnesses(ctx, c, names) })
		return runChange(running, names)
	}
	addRestoreFromFiles(c, restoreCommand)
	return restoreCommand
}

func newFinishRestoreCommand(c *command.Context) *cobra.Command {
	finish := &cobra.Command{
		Use: "finish-restore LEDGER...", Short: "Let restored ledgers serve whose replicas run from other directories",
		Args: cobra.MinimumNArgs(1),
	}
	timeout := finish.Flags().Duration("timeout", restoreTimeout, "time to wait for the ledgers' leaders")
	finish.RunE = func(running *cobra.Command, names []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(running.Context(), *timeout)
		defer cancel()
		config := rollout.Config{
			Directory: c.Directory, Protocols: standard.NewSet(), RestoredLedgers: names, Timeout: defaultTimeout, Logf: c.Logf,
		}
		if err := rollout.FinishRestores(ctx, config, func(ctx context.Context) { skipRestoredWitnesses(ctx, c, names) }); err != nil {
			return err
		}
		return c.Print(map[string]any{"ledgers": names}, "No longer waiting for a restore: %s.", strings.Join(names, ", "))
	}
	return finish
}

// skipRestoredWitnesses lets the other ledgers serve without those in names until ctx ends. The restore needs them,
// and they would wait for the restored ones if they have restarted too. The operator has named every ledger that lost
// blocks, so the others have lost none. That says nothing about their clocks.
func skipRestoredWitnesses(ctx context.Context, c *command.Context, names []string) {
	var warning sync.Once
	for timeutil.Sleep(ctx, restoreSkipInterval) {
		if _, err := deploy.SkipWitnesses(ctx, c.Directory, names, nil, deploy.SkipForRestore); errors.Is(err, deploy.ErrClockAhead) {
			warning.Do(func() { c.Logf("Warning: %v.", err) })
		} else if err != nil {
			return // The change fails for the same reason, and reports it.
		}
	}
}
