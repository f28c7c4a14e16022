package registrycmd

import (
	"context"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

func newPolicyCommand(c *command.Context) *cobra.Command {
	return newGroup("policy", "List and change the applications' policies",
		newListCommand(c, "List the applications' policies",
			func(current *registry.Registry) ([]topology.Application, error) { return listPolicies(c, current), nil },
			[]string{"APPLICATION", "PROTOCOLS", "MIN THRESHOLD", "MAX HOPS", "EXCLUDED LEDGERS", "SOURCES", "SENDERS"},
			func(row topology.Application) []any {
				return []any{
					row.Name, formatList(row.Policy.Protocols, "all"), formatLimit(row.Policy.MinThreshold), formatLimit(row.Policy.MaxHops),
					formatList(row.Policy.ExcludedLedgers, "-"), formatList(row.AllowedSources, "all"), formatList(row.AllowedSenders, "all"),
				}
			}),
		newPolicySetCommand(c),
	)
}

func describeApplication(current *registry.Registry, record *registry.Application) topology.Application {
	return topology.Application{
		Name: record.Name, AllowedSources: getLedgerNames(current, record.AllowedSources), AllowedSenders: record.AllowedSenders,
		Policy: topology.Policy{
			Protocols: record.Policy.Protocols, MinThreshold: record.Policy.MinThreshold, MaxHops: record.Policy.MaxHops,
			ExcludedLedgers: getLedgerNames(current, record.Policy.ExcludedLedgers),
		},
	}
}

// listPolicies leaves out, and reports, the allowed senders of an application whose messages have no sender.
func listPolicies(c *command.Context, current *registry.Registry) (rows []topology.Application) {
	var options topology.Options
	options.SetApplications(c.Applications)
	for _, record := range current.Records().Applications {
		row := describeApplication(current, &record)
		if len(row.AllowedSenders) > 0 && slices.Contains(options.HandlerOnlyApplications, row.Name) {
			c.Logf("The allowed senders of %[1]s (%[2]s) restrict nobody, because only its handlers send its messages. "+
				"Remove them with `hopgate policy set %[1]s --allowed-senders=`.",
				row.Name, formatList(row.AllowedSenders, ""))
			row.AllowedSenders = nil
		}
		rows = append(rows, row)
	}
	return rows
}

// copyIfChanged sets *destination to value if the flag called name was given.
func copyIfChanged[T any](target *cobra.Command, name string, destination *T, value T) {
	if target.Flags().Changed(name) {
		*destination = value
	}
}

func newPolicySetCommand(c *command.Context) (set *cobra.Command) {
	var given topology.Application
	set = newChangeCommand(c, "set APPLICATION", "Change the given parts of an application's policy, or register the application", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			current := operator.Registry()
			application := topology.Application{Name: arguments[0]}
			options := topology.Options{Protocols: operator.Protocols}
			options.SetApplications(c.Applications)
			before := current.GetApplication(application.Name)
			if before != nil {
				application = describeApplication(current, before)
				options.Applications = []string{before.Name}
				options.ApplicationVersions[before.Name] = before.Version
			}
			copyIfChanged(set, "protocols", &application.Policy.Protocols, given.Policy.Protocols)
			copyIfChanged(set, "min-threshold", &application.Policy.MinThreshold, given.Policy.MinThreshold)
			copyIfChanged(set, "max-hops", &application.Policy.MaxHops, given.Policy.MaxHops)
			copyIfChanged(set, "excluded-ledgers", &application.Policy.ExcludedLedgers, given.Policy.ExcludedLedgers)
			copyIfChanged(set, "allowed-sources", &application.AllowedSources, given.AllowedSources)
			copyIfChanged(set, "allowed-senders", &application.AllowedSenders, append([]string(nil), given.AllowedSenders...))
			if !set.Flags().Changed("allowed-senders") {
				options.HandlerOnlyApplications = nil // Earlier releases accepted senders that restrict nobody.
			}
			after, err := topology.ResolveApplication(current, application, options)
			if err != nil {
				return err
			}
			after.Version = options.ApplicationVersions[after.Name]
			if reflect.DeepEqual(&after, before) {
				c.Logf("The policy of %s is unchanged.", after.Name)
				return nil
			}
			return operator.SetApplication(ctx, after)
		})
	flags := set.Flags()
	flags.StringSliceVar(&given.Policy.Protocols, "protocols", nil, "accepted protocols; an empty value accepts all")
	flags.Uint8Var(&given.Policy.MinThreshold, "min-threshold", 0, "fewest signatures that a hop may require")
	flags.Uint8Var(&given.Policy.MaxHops, "max-hops", 0, "longest path; 0 accepts every length")
	flags.StringSliceVar(&given.Policy.ExcludedLedgers, "excluded-ledgers", nil, "ledgers that may not be intermediate")
	flags.StringSliceVar(&given.AllowedSources, "allowed-sources", nil, "ledgers whose messages execute; an empty value allows all")
	flags.StringSliceVar(&given.AllowedSenders, "allowed-senders", nil, "clients whose messages execute; an empty value allows all")
	return set
}
