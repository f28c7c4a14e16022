package registrycmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const roleNames = "monitor (health and metrics), reader, writer or administrator"

func newClientAddCommand(c *command.Context) *cobra.Command {
	var isAdministrator bool
	var roleName string
	add := newChangeCommand(c, "add NAME", "Create and register a client's keys", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			role, err := registry.ParseClientRole(roleName)
			if err != nil {
				return err
			}
			if isAdministrator {
				role = registry.ClientAdministrator
			}
			return operator.AddClient(ctx, arguments[0], role)
		})
	add.Flags().StringVar(&roleName, "role", string(registry.ClientWriter), roleNames)
	add.Flags().BoolVar(&isAdministrator, "administrator", false, "short for --role administrator")
	add.MarkFlagsMutuallyExclusive("role", "administrator")
	return add
}

func newClientRoleCommand(c *command.Context) *cobra.Command {
	return newChangeCommand(c, "role NAME ROLE", "Make a client a "+roleNames, cobra.ExactArgs(2),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			role, err := registry.ParseClientRole(arguments[1])
			if err != nil {
				return err
			}
			record := operator.Registry().GetClient(arguments[0])
			if record == nil || record.Revoked {
				return ir.Errorf(ir.CodeInvalidArgument,
					"client %q is unknown or revoked; `hopgate client list` shows the names", arguments[0])
			}
			if record.GetRole() == role {
				c.Logf("Client %s has the role %s already.", record.Name, role)
				return nil
			}
			changed := *record
			changed.SetRole(role)
			return operator.Revise(ctx, fmt.Sprintf("give client %s the role %s", changed.Name, role),
				registry.Records{Clients: []registry.Client{changed}})
		})
}
