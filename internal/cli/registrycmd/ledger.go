package registrycmd

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	defaultReplicaCount  = 5
	defaultFinalityDelay = ir.Second
)

func newLedgerCommand(c *command.Context) *cobra.Command {
	return newGroup("ledger", "List and change the ledgers",
		newListCommand(c, "List the ledgers", listLedgers,
			[]string{"ID", "NAME", "REPLICAS", "FINALITY", "LINKS", "TRANSIT", "RATE LIMIT", "RULES", "PAUSED", "PHASE"},
			func(row ledgerRow) []any {
				return []any{row.ID, row.Name, len(row.Replicas), row.FinalityDelay.Std(), row.LinkCount, !row.NoTransit, formatLimit(row.RateLimit), row.RulesVersion, row.Paused, row.PhaseName}
			}),
		newLedgerAddCommand(c), newFirstStartCommand(c),
		newLedgerEditCommand(c, "pause", "Delay all traffic into a ledger and refuse its sends", func(ledger *registry.Ledger) { ledger.Paused = true }),
		newLedgerEditCommand(c, "resume", "Lift a ledger's pause, or end its draining", func(ledger *registry.Ledger) {
			if ledger.Paused = false; ledger.Phase == registry.PhaseDraining {
				ledger.Phase = registry.PhaseActive
			}
		}),
		newLedgerRetireCommand(c),
		newLedgerSetCommand(c),
		newAcceptClockCommand(c),
		newSkipWitnessCommand(c),
		newLedgerRestoreCommand(c), newFinishRestoreCommand(c),
		newLedgerLossesCommand(c), newLedgerReconcileCommand(c),
	)
}

type ledgerRow struct {
	registry.Ledger
	Replicas  []string `json:"replicas"`
	LinkCount int      `json:"link_count"`
	PhaseName string   `json:"phase"`
}

func listLedgers(current *registry.Registry) (rows []ledgerRow, err error) {
	linkCounts := topology.CountLinks(current.Records().Links)
	for _, ledger := range current.GetAllRecords().Ledgers {
		ledger.Limits = ledger.Limits.WithDefaults()
		ledger.RulesVersion = max(ledger.RulesVersion, registry.MinRulesVersion)
		rows = append(rows, ledgerRow{
			Ledger: ledger, Replicas: current.GetValidators(ledger.ID).Members, LinkCount: linkCounts[ledger.ID],
			PhaseName: ledger.Phase.String(),
		})
	}
	return rows, nil
}

func newLedgerEditCommand(c *command.Context, verb, summary string, edit func(*registry.Ledger)) *cobra.Command {
	return newChangeCommand(c, verb+" LEDGER", summary, cobra.ExactArgs(1), func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		id, err := operator.Registry().ResolveLedger(arguments[0])
		if err != nil {
			return err
		}
		before := operator.Registry().GetLedger(id)
		if before.Phase == registry.PhaseRetired {
			return operator.Registry().CheckActive(id)
		}
		after := *before
		edit(&after)
		if reflect.DeepEqual(after, *before) {
			c.Logf("Ledger %s is unchanged.", after.Name)
			return nil
		}
		changes := registry.Records{Ledgers: []registry.Ledger{after}}
		if after.Phase != before.Phase {
			changes.PhaseChange = &registry.PhaseChange{Ledger: id, Phase: after.Phase}
		}
		return operator.Revise(ctx, verb+" ledger "+after.Name, changes)
	})
}

// mapLimits returns the fields of limits by flag name.
func mapLimits(limits *registry.Limits) map[string]*uint64 {
	return map[string]*uint64{
		"payload-bytes": &limits.PayloadBytes, "backlog-bytes": &limits.BacklogBytes, "outbox-bytes": &limits.OutboxBytes,
		"early-bytes": &limits.EarlyBytes, "history-bytes": &limits.HistoryBytes, "event-bytes": &limits.EventBytes,
		"deferred-bytes": &limits.DeferredBytes,
	}
}

// ledgerSettings are the flags that ledger add and ledger set share.
type ledgerSettings struct {
	allowsTransit   bool
	spreadTolerance ir.Duration
	rateLimit       uint32
	limits          registry.Limits
}

func (s *ledgerSettings) addFlags(target *cobra.Command) {
	target.Flags().BoolVar(&s.allowsTransit, "transit", true, "let other ledgers' messages pass through; --transit=false forbids it")
	target.Flags().Var((*durationValue)(&s.spreadTolerance), "spread-tolerance", "floor that the ledger's messages may add to spread load over more paths")
	target.Flags().Uint32Var(&s.rateLimit, "rate-limit", 0, "messages per second that the ledger saves; 0 is no limit")
	for name, limit := range mapLimits(&s.limits) {
		target.Flags().Uint64Var(limit, name, 0, "the "+strings.TrimSuffix(name, "-bytes")+" quota; 0 is the default")
	}
}

func newLedgerSetCommand(c *command.Context) (set *cobra.Command) {
	var settings ledgerSettings
	set = newLedgerEditCommand(c, "set", "Change a ledger's transit rule, spread tolerance, rate limit or quotas", func(ledger *registry.Ledger) {
		copyIfChanged(set, "transit", &ledger.NoTransit, !settings.allowsTransit)
		copyIfChanged(set, "spread-tolerance", &ledger.SpreadTolerance, settings.spreadTolerance)
		copyIfChanged(set, "rate-limit", &ledger.RateLimit, settings.rateLimit)
		for name, limit := range mapLimits(&ledger.Limits) {
			copyIfChanged(set, name, limit, *mapLimits(&settings.limits)[name])
		}
	})
	settings.addFlags(set)
	set.MarkFlagsOneRequired(append(slices.Sorted(maps.Keys(mapLimits(&settings.limits))), "transit", "spread-tolerance", "rate-limit")...)
	return set
}

func newLedgerAddCommand(c *command.Context) *cobra.Command {
	var settings ledgerSettings
	var activation rollout.Activation
	var peers []string
	ledger := topology.Ledger{FinalityDelay: defaultFinalityDelay}
	add := newChangeCommand(c, "add NAME", "Add a ledger and start its replicas", cobra.ExactArgs(1), func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		ledger.Name = arguments[0]
		ledger.NoTransit = !settings.allowsTransit
		ledger.SpreadTolerance = settings.spreadTolerance
		ledger.RateLimit = settings.rateLimit
		ledger.Limits = topology.Limits(settings.limits)
		var links []topology.Link
		for _, peer := range peers {
			name, protocol, hasProtocol := strings.Cut(peer, ":")
			if !hasProtocol {
				return command.UsageErrorf("--link is %q, expected LEDGER:PROTOCOL", peer)
			}
			links = append(links, topology.Link{Between: []string{ledger.Name, name}, Protocol: protocol})
		}
		return operator.Extend(ctx, []topology.Ledger{ledger}, links, activation)
	})
	add.Flags().IntVar(&ledger.Replicas, "replicas", defaultReplicaCount, "number of replicas, 4 to 7")
	add.Flags().Var((*durationValue)(&ledger.FinalityDelay), "finality-delay", "time until a block is final")
	add.Flags().Var((*durationValue)(&ledger.BlockInterval), "block-interval", "time between block ticks; 0 is the default")
	add.Flags().StringSliceVar(&peers, "link", nil, "also add a link, as `LEDGER:PROTOCOL`; may be repeated")
	settings.addFlags(add)
	addDeferFlag(add, &activation)
	return add
}
