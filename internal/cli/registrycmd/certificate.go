package registrycmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/rollout"
)

func newCertificateCommand(c *command.Context) *cobra.Command {
	renew := &cobra.Command{
		Use:               "renew [PROCESS|CLIENT...]",
		Short:             "Issue new TLS certificates, by default for every process and client; no restart is needed",
		ValidArgsFunction: c.CompleteProcessNames,
	}
	validity := renew.Flags().Duration("validity", keys.DefaultValidity, "time until the new certificates expire")
	renew.RunE = func(running *cobra.Command, names []string) error {
		lock, err := rollout.Synchronize(running.Context(), rollout.Config{Directory: c.Directory, Logf: c.Logf})
		if err != nil {
			return err
		}
		defer lock.Close()
		renewedCount, err := deploy.RenewCertificates(c.Directory, names, *validity)
		if err != nil {
			return err
		}
		return c.Print(map[string]int{"renewed": renewedCount}, "Renewed %d certificates.", renewedCount)
	}
	revoke := newChangeCommand(c, "revoke PROCESS...", "Revoke the TLS certificates of processes and issue new ones; no restart is needed", cobra.MinimumNArgs(1),
		func(ctx context.Context, operator *rollout.Operator, names []string) error {
			return operator.RevokeCertificates(ctx, names)
		})
	revoke.ValidArgsFunction = c.CompleteProcessNames
	return newGroup("certificate", "Renew and revoke TLS certificates, and replace their authority",
		renew, revoke, newRotateAuthorityCommand(c))
}

func newRotateAuthorityCommand(c *command.Context) *cobra.Command {
	return &cobra.Command{
		Use:   "rotate-authority",
		Short: "Replace the TLS authority and every certificate of a stopped network",
		Args:  cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			lock, err := rollout.LockDirectory(running.Context(), rollout.Config{Directory: c.Directory, Logf: c.Logf})
			if err != nil {
				return err
			}
			defer lock.Close()
			renewedCount, err := deploy.RotateAuthority(running.Context(), c.Directory)
			if err != nil {
				return err
			}
			return c.Print(map[string]int{"renewed": renewedCount},
				"Replaced the authority and %d certificates. Every host and client needs a new bundle. "+
					"Back up %s again, because the earlier backups have the old authority.", renewedCount, c.Directory)
		},
	}
}
