package networkcmd

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// initFlags are the flags that init and up share.
type initFlags struct {
	topologyPath, preset, hostsPath string
	basePort                        int
	challengeWindow, blockInterval  time.Duration
	spreadTolerance                 time.Duration
	historyBytes, eventBytes        uint64
	hasFaultHooks                   bool
}

var defaultInitFlags = initFlags{preset: topology.PresetDemo, basePort: topology.DefaultBasePort}

func addInitFlags(target *cobra.Command) *initFlags {
	f, flags := &initFlags{}, target.Flags()
	flags.StringVar(&f.topologyPath, "topology", "", "topology `file`, YAML or JSON")
	flags.StringVar(&f.preset, "preset", defaultInitFlags.preset, "built-in topology: demo or fallowmere")
	flags.StringVar(&f.hostsPath, "hosts", "", "`file` of the machines to place the processes on (default: this machine, on loopback)")
	flags.IntVar(&f.basePort, "base-port", defaultInitFlags.basePort, "first port on each machine")
	flags.DurationVar(&f.challengeWindow, "challenge-window", 0, "replace the window of every optimistic link")
	flags.DurationVar(&f.blockInterval, "block-interval", 0, "replace every ledger's time between block ticks")
	flags.DurationVar(&f.spreadTolerance, "spread-tolerance", 0, "replace the floor that every ledger may add to spread load over more paths")
	flags.Uint64Var(&f.historyBytes, "history-bytes", 0, "replace every ledger's bound on the history kept for proofs")
	flags.Uint64Var(&f.eventBytes, "event-bytes", 0, "replace every ledger's bound on its event log")
	flags.BoolVar(&f.hasFaultHooks, "fault-hooks", false,
		"let files in run/ inject faults on several machines too; only for test networks")
	target.MarkFlagsMutuallyExclusive("topology", "preset")
	_ = target.RegisterFlagCompletionFunc("preset", cobra.FixedCompletions( // It fails only for an unknown flag.
		[]string{topology.PresetDemo, topology.PresetFallowmere}, cobra.ShellCompDirectiveNoFileComp))
	return f
}

// parseFile passes at most one byte more than topology.MaxFileSize to parse.
func parseFile[T any](path string, parse func([]byte) (T, error)) (parsed T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return parsed, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, topology.MaxFileSize+1))
	if err == nil {
		parsed, err = parse(encoded)
	}
	if err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func convertDuration(flag string, value time.Duration, limit ir.Duration) (ir.Duration, error) {
	if value < 0 || value%time.Millisecond != 0 || value > limit.Std() {
		return 0, command.UsageErrorf("--%s is %s, expected whole milliseconds from 1ms to %s", flag, value, limit.Std())
	}
	return ir.Duration(value.Milliseconds()), nil
}

func (f *initFlags) loadTopology() (description *topology.Topology, err error) {
	blockInterval, err := convertDuration("block-interval", f.blockInterval, registry.MaxBlockInterval)
	if err != nil {
		return nil, err
	}
	spreadTolerance, err := convertDuration("spread-tolerance", f.spreadTolerance, registry.MaxSpreadTolerance)
	if err != nil {
		return nil, err
	}
	if f.topologyPath == "" {
		if description, err = topology.GetPreset(f.preset); err != nil {
			return nil, command.UsageErrorf("%v", err)
		}
	} else if description, err = parseFile(f.topologyPath, topology.Parse); err != nil {
		return nil, err
	}
	for index := range description.Ledgers {
		ledger := &description.Ledgers[index]
		ledger.BlockInterval = cmp.Or(blockInterval, ledger.BlockInterval)
		ledger.SpreadTolerance = cmp.Or(spreadTolerance, ledger.SpreadTolerance)
		ledger.Limits.HistoryBytes = cmp.Or(f.historyBytes, ledger.Limits.HistoryBytes)
		ledger.Limits.EventBytes = cmp.Or(f.eventBytes, ledger.Limits.EventBytes)
	}
	return description, nil
}

func (f *initFlags) buildNetwork(c *command.Context) (network *topology.Network, err error) {
	if f.basePort < 1 || f.basePort > 65535 {
		return nil, command.UsageErrorf("--base-port is %d, expected 1 to 65535", f.basePort)
	}
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.Reader, BasePort: f.basePort}
	options.SetApplications(c.Applications)
	if options.ChallengeWindow, err = convertDuration("challenge-window", f.challengeWindow, registry.MaxWindow); err != nil {
		return nil, err
	}
	if f.hostsPath != "" {
		if options.Hosts, err = parseFile(f.hostsPath, topology.ParseHosts); err != nil {
			return nil, err
		}
	}
	description, err := f.loadTopology()
	if err != nil {
		return nil, err
	}
	if network, err = topology.Build(description, options); err != nil {
		return nil, fmt.Errorf("%s: %w", cmp.Or(f.topologyPath, "preset "+f.preset), err)
	}
	return network, nil
}

func (f *initFlags) saveNetwork(c *command.Context, network *topology.Network) error {
	if err := deploy.Save(c.Directory, network); err != nil || !f.hasFaultHooks {
		return err
	}
	return c.Directory.EnableFaultHooks()
}

func describeNetwork(c *command.Context, manifest *registry.Manifest) string {
	return fmt.Sprintf("Created %s: %d ledgers, %d links, %d processes.", c.Directory, len(manifest.Ledgers), len(manifest.Links), len(manifest.Processes))
}

func newInitCommand(c *command.Context) *cobra.Command {
	initCommand := &cobra.Command{Use: "init", Short: "Create a network: keys, configuration and the public manifest", Args: cobra.NoArgs}
	flags := addInitFlags(initCommand)
	initCommand.RunE = func(*cobra.Command, []string) error {
		network, err := flags.buildNetwork(c)
		if err != nil {
			return err
		}
		c.ShowProgress("writing the keys of %d processes", len(network.ProcessKeys))
		if err := flags.saveNetwork(c, network); err != nil {
			return err
		}
		c.ShowProgress("")
		manifest, assessment := network.Manifest, topology.AssessHosts(network.Registry.Records(), network.Hosts)
		for _, line := range assessment.Describe() {
			c.Logf("%s", line)
		}
		return c.Print(map[string]any{
			"directory": c.Directory, "manifest": c.Directory.GetManifestPath(), "network": manifest.Network,
			"ledgers": len(manifest.Ledgers), "links": len(manifest.Links), "processes": len(manifest.Processes),
			"hosts": assessment,
		}, "%s", describeNetwork(c, manifest))
	}
	return initCommand
}
