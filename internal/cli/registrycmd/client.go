package registrycmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newClientCommand(c *command.Context) *cobra.Command {
	list := newListCommand(c, "List the clients",
		func(current *registry.Registry) ([]registry.Client, error) { return current.Records().Clients, nil },
		[]string{"NAME", "ROLE", "REVOKED", "KEY"},
		func(row registry.Client) []any { return []any{row.Name, row.GetRole(), row.Revoked, row.Key} })

	revoke := newChangeCommand(c, "revoke NAME", "Refuse all further requests of a client", cobra.ExactArgs(1), func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		record := operator.Registry().GetClient(arguments[0])
		if record == nil {
			return ir.Errorf(ir.CodeInvalidArgument, "no client is called %q; `hopgate client list` shows the names", arguments[0])
		}
		if record.Revoked {
			c.Logf("Client %s is revoked already.", record.Name)
			return nil
		}
		revoked := *record
		revoked.Revoked = true
		return operator.Revise(ctx, "revoke client "+revoked.Name, registry.Records{Clients: []registry.Client{revoked}})
	})
	rotate := newChangeCommand(c, "rotate NAME", "Replace a client's keys, and lift its revocation", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			return operator.RotateClient(ctx, arguments[0])
		})
	return newGroup("client", "List, add and revoke clients, and rotate their keys", list,
		newClientAddCommand(c), newClientRoleCommand(c), rotate, revoke)
}
