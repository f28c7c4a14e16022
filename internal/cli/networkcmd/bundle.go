package networkcmd

import (
	"cmp"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
)

func newBundleCommand(c *command.Context) *cobra.Command {
	bundle := &cobra.Command{
		Use:   "bundle (--host NAME | --all-hosts | --client NAME)",
		Short: "Write a network directory with only one host's or one client's keys",
		Args:  cobra.NoArgs,
	}
	var options deploy.BundleOptions
	flags := bundle.Flags()
	host := flags.String("host", "", "write this host's keys, configuration and systemd units")
	isForAllHosts := flags.Bool("all-hosts", false, "write one bundle per host, as subdirectories of the output")
	client := flags.String("client", "", "write this client's keys")
	output := flags.StringP("output", "o", "", "new `directory` (default DIR/bundles/NAME)")
	flags.Bool("replacement", false, "no effect, because no bundle starts a ledger")
	flags.Lookup("replacement").Hidden = true
	flags.BoolVar(&options.AllowsMissingKeys, "allow-missing-keys", false,
		"write the bundle although this directory lacks signing keys of the host")
	command.AddInstallFlags(flags, &options.InstallDirectory, &options.InstallExecutable)
	bundle.MarkFlagsOneRequired("host", "all-hosts", "client")
	bundle.MarkFlagsMutuallyExclusive("host", "all-hosts", "client")
	bundle.RunE = func(running *cobra.Command, _ []string) error {
		if c.Directory.HasOperatorKey() {
			lock, err := rollout.Synchronize(running.Context(), rollout.Config{Directory: c.Directory, Logf: c.Logf})
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		bundler, err := deploy.NewBundler(c.Directory)
		if err != nil {
			return err
		}
		bundler.Logf = c.Logf
		names := []string{cmp.Or(*host, *client)}
		parent := filepath.Join(string(c.Directory), "bundles")
		if *isForAllHosts {
			names, parent, *output = bundler.ListHosts(), cmp.Or(*output, parent), ""
		} else if names[0] == "" {
			return command.UsageErrorf("the name is empty")
		}
		outputs := map[string]netdir.Directory{}
		for _, name := range names {
			outputs[name] = netdir.Directory(cmp.Or(*output, filepath.Join(parent, name)))
		}
		if *client != "" {
			err = bundler.WriteClient(*client, outputs[*client])
		} else {
			err = bundler.WriteHosts(outputs, options)
		}
		if err != nil {
			return err
		}
		for _, name := range names {
			directory := outputs[name]
			if err := c.Print(map[string]any{"name": name, "directory": directory}, "%s", directory); err != nil {
				return err
			}
		}
		return nil
	}
	return bundle
}
