package messagecmd

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// probeTimeout is how long a ledger may take to answer the health check.
	probeTimeout     = 5 * time.Second
	probeConcurrency = 32
)

// ledgerProbe is what a ledger and its replicas answered. overview is nil if err is set.
type ledgerProbe struct {
	overview *client.Overview
	err      error
	replicas []client.ReplicaStatus
}

func probeLedger(ctx context.Context, network *client.Client, name string) (probe ledgerProbe) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	replicas := make(chan []client.ReplicaStatus, 1)
	go func() {
		statuses, _ := network.ListReplicas(ctx, name) // name is in the registry.
		replicas <- statuses
	}()
	probe.overview, probe.err = network.GetOverview(ctx, name)
	probe.replicas = <-replicas
	return probe
}

func probeLedgers(ctx context.Context, network *client.Client, current *registry.Registry) map[ir.LedgerID]*ledgerProbe {
	probes := map[ir.LedgerID]*ledgerProbe{}
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	for _, ledger := range current.Records().Ledgers {
		probe := &ledgerProbe{}
		probes[ledger.ID] = probe
		group.Go(func() error {
			*probe = probeLedger(ctx, network, ledger.Name)
			return nil
		})
	}
	_ = group.Wait() // A probe holds its own error.
	return probes
}

func newHealthCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "health",
		Short: "Show, per ledger and link, what is stuck, since when and why; exit 1 if anything is",
		Args:  cobra.NoArgs,
	}
	strict := target.Flags().Bool("strict", false, "also exit 1 if something is degraded, such as a dead replica of a working ledger")
	all := target.Flags().Bool("all", false, "also list the healthy links, as --json does")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		current := network.RefreshRegistry(ctx)
		findings := diagnoseNetwork(current, probeLedgers(ctx, network, current))
		if err := ctx.Err(); err != nil {
			return err
		}
		counts := map[condition]int{}
		for _, checked := range findings {
			counts[checked.Condition]++
		}
		if !c.JSON && !*all {
			findings = slices.DeleteFunc(findings, func(checked finding) bool {
				return checked.Kind != kindLedger && checked.Condition == conditionOK
			})
		}
		err := command.PrintList(c, findings, []string{"KIND", "NAME", "STATUS", "SINCE", "REASON"}, func(checked finding) []any {
			return []any{checked.Kind, checked.Name, checked.Condition, formatTime(checked.Since), checked.Reason}
		})
		if err != nil {
			return err
		}
		c.Logf("%d ok, %d degraded, %d stuck", counts[conditionOK], counts[conditionDegraded], counts[conditionStuck])
		if counts[conditionStuck] > 0 || *strict && counts[conditionDegraded] > 0 {
			return command.ErrReported
		}
		return nil
	})
}
