// Package explorercmd is the explorer command.
package explorercmd

import (
	"context"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/explorer"
	"github.com/fallowmere/hopgate/internal/health"
)

const defaultAddress = "127.0.0.1:8480"

// NewCommands returns the explorer command.
func NewCommands(c *command.Context) []*cobra.Command {
	target := &cobra.Command{
		Use:   "explorer",
		Short: "Serve the web explorer",
		Long:  "Serve the read-only web explorer on a loopback address, to your user only, until interrupted.",
		Args:  cobra.NoArgs,
	}
	address := target.Flags().String("listen", defaultAddress, "loopback `address`; port 0 selects a free port")
	allowedHosts := target.Flags().StringSlice("allow-host", nil, "host `name` to accept in requests, besides localhost and IP addresses")
	allowsOtherUsers := target.Flags().Bool("allow-other-users", false, "let this machine's other users, such as a reverse proxy's, read payloads")
	target.RunE = func(running *cobra.Command, _ []string) error {
		return runExplorer(running.Context(), c, *address, *allowedHosts, *allowsOtherUsers)
	}
	return []*cobra.Command{target}
}

func runExplorer(ctx context.Context, c *command.Context, address string, allowedHosts []string, allowsOtherUsers bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return command.UsageErrorf("--listen is %q, expected HOST:PORT such as %s", address, defaultAddress)
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return command.UsageErrorf("--listen is %q: %v", address, err)
	}
	if !resolved.IP.IsLoopback() {
		return command.UsageErrorf("--listen is %q, expected a loopback address, because the explorer shows payloads; "+
			"share it through an SSH tunnel or a reverse proxy that authenticates", address)
	}
	network, err := client.Open(string(c.Directory), client.Options{Name: c.Client, PreferFollowers: true})
	if err != nil {
		return err
	}
	defer network.Close()
	observer, err := health.NewObserver(c.Directory, network)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", resolved.String())
	if err != nil {
		return fmt.Errorf("%w; select another address with --listen", err)
	}
	defer listener.Close()
	if !allowsOtherUsers {
		listener, err = explorer.RestrictToUser(listener, os.Geteuid(), func() {
			c.Logf("Refused a connection of another user; --allow-other-users accepts them.")
		})
		if err != nil {
			return fmt.Errorf("this system does not identify the user of a connection: %w; "+
				"pass --allow-other-users if all of its users may read payloads", err)
		}
	}
	if host != "" {
		allowedHosts = append(allowedHosts, host)
	}
	url := "http://" + listener.Addr().String() + "/"
	if err := c.Print(map[string]string{"url": url}, "The explorer is at %s (Ctrl-C stops it).", url); err != nil {
		return err
	}
	return explorer.Serve(ctx, listener, explorer.NewHandler(ctx, observer, allowedHosts))
}
