// Package democmd is the demo command.
package democmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/protocol/standard"
)

const (
	// A demo takes the first free block of portCount ports in the searchRange from its base port. The default
	// range is below the ports that the kernel assigns to outgoing connections.
	defaultBasePort, searchRange, portCount = 17000, 15000, 128
	minPort, maxPort                        = 1024, 65535
	demoTimeout                             = 5 * time.Minute
)

// NewCommands returns the demo command.
func NewCommands(c *command.Context) []*cobra.Command {
	var basePort int
	demo := &cobra.Command{
		Use:   "demo",
		Short: "Send over 1 to 4 hops on a temporary network, and show a splice being refused",
		Args:  cobra.NoArgs,
		RunE:  func(running *cobra.Command, _ []string) error { return runDemo(running.Context(), c, basePort) },
	}
	demo.Flags().IntVar(&basePort, "base-port", defaultBasePort, "search for free ports from this one on")
	return []*cobra.Command{demo}
}

func runDemo(ctx context.Context, c *command.Context, basePort int) (err error) {
	if basePort < minPort || basePort > maxPort {
		return command.UsageErrorf("--base-port is %d, expected %d to %d", basePort, minPort, maxPort)
	}
	// A closed terminal or pipe must lead to the cleanup too.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	reservation, err := deploy.ReservePorts(basePort, min(basePort+searchRange, maxPort), portCount)
	if err != nil {
		return fmt.Errorf("%w; choose another --base-port", err)
	}
	defer reservation.Release()
	network, err := buildNetwork(c, reservation.BasePort)
	if err != nil {
		return err
	}
	path, err := os.MkdirTemp("", "hopgate-demo-")
	if err != nil {
		return err
	}
	directory, start := netdir.Directory(path), time.Now()
	defer func() {
		if ctx.Err() != nil {
			err = errors.New("the demo was interrupted")
		}
		err = errors.Join(err, removeNetwork(context.WithoutCancel(ctx), c, directory, start))
	}()
	bounded, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	manifest := network.Manifest
	c.Logf("Starting %d ledgers and their agents, %d processes, in %s.", len(manifest.Ledgers), len(manifest.Processes), directory)
	if err := deploy.Save(directory, network); err != nil {
		return err
	}
	if _, err := deploy.Up(bounded, directory, deploy.Options{}); err != nil {
		return err
	}
	return showScenarios(bounded, c, directory)
}

// buildNetwork returns the demo preset on the ports from basePort on.
func buildNetwork(c *command.Context, basePort int) (*topology.Network, error) {
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.Reader, BasePort: basePort}
	options.SetApplications(c.Applications)
	description, err := topology.GetPreset(topology.PresetDemo)
	if err != nil {
		return nil, err
	}
	return topology.Build(description, options)
}

func removeNetwork(ctx context.Context, c *command.Context, directory netdir.Directory, start time.Time) (err error) {
	stoppedCount := 0
	if directory.HasNetwork() {
		if stoppedCount, err = deploy.Down(ctx, directory, deploy.Selection{}); err != nil {
			return fmt.Errorf("%w; stop the rest with `hopgate down --dir %s`", err, directory)
		}
	}
	if err := os.RemoveAll(string(directory)); err != nil {
		return err
	}
	c.Logf("Stopped %d processes and removed their data after %.1f s.", stoppedCount, time.Since(start).Seconds())
	return nil
}
