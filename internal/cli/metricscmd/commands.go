// Package metricscmd is the commands that connect a network to Prometheus.
package metricscmd

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/metrics"
	"github.com/fallowmere/hopgate/ir"
)

// NewCommands returns the metrics command.
func NewCommands(c *command.Context) []*cobra.Command {
	var ruleFiles []string
	config := &cobra.Command{
		Use: "config", Short: "Print a Prometheus configuration that scrapes every replica as --client", Args: cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error { return printConfig(running.Context(), c, ruleFiles) },
	}
	config.Flags().StringArrayVar(&ruleFiles, "rules", nil, "a rule file to load, such as monitoring/alerts.yml")
	var host string
	processes := &cobra.Command{
		Use: "processes", Short: "Print whether this machine's processes run, for node_exporter's textfile collector", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return printProcesses(c, host) },
	}
	processes.Flags().StringVar(&host, "host", "", "this machine's name in the hosts file; needed if the network has several")
	group := &cobra.Command{Use: "metrics", Short: "Connect the network to Prometheus"}
	group.AddCommand(config, processes)
	return []*cobra.Command{group}
}

type object = map[string]any

func printConfig(ctx context.Context, c *command.Context, ruleFiles []string) error {
	manifest, err := c.Directory.LoadManifest()
	if err != nil {
		return err
	}
	current, err := deploy.LoadRegistryForList(ctx, c.Directory, c.Logf)
	if err != nil {
		return err
	}
	scraper, err := c.Directory.LoadClient(c.Client)
	if err != nil {
		return err
	}
	// Prometheus resolves a relative path against the directory of its configuration.
	directory := c.Directory.GetClientDirectory(scraper.Name)
	paths := append([]string{filepath.Join(directory, keys.CredentialsFile), filepath.Join(directory, keys.AuthorityCertificateFile)}, ruleFiles...)
	for index := range paths {
		if paths[index], err = filepath.Abs(paths[index]); err != nil {
			return err
		}
	}
	// A client's bundle has the authority's certificate only in its manifest.
	if err := atomicfile.Write(paths[1], []byte(manifest.Authority), 0o644); err != nil {
		return err
	}
	// Every process's certificate names localhost, whatever its address is.
	tlsConfig := object{"ca_file": paths[1], "cert_file": paths[0], "key_file": paths[0], "server_name": "localhost"}
	var targets []object
	for _, ledger := range current.Records().Ledgers {
		for _, name := range current.GetValidators(ledger.ID).Members {
			targets = append(targets, object{"targets": []string{current.GetProcess(name).APIAddress}, "labels": object{"ledger": ledger.Name, "process": name}})
		}
	}
	config := object{"rule_files": paths[2:], "scrape_configs": []object{{
		"job_name": "hopgate", "scrape_interval": "15s", "scheme": "https", "metrics_path": api.MetricsPath, "static_configs": targets,
		"tls_config": tlsConfig,
	}}}
	if c.JSON {
		return c.PrintJSON(config)
	}
	encoder := yaml.NewEncoder(c.Stdout)
	encoder.SetIndent(2)
	if err := encoder.Encode(config); err != nil {
		return err
	}
	return encoder.Close()
}

func printProcesses(c *command.Context, host string) error {
	current, err := c.Directory.LoadRegistry()
	if err != nil {
		return err
	}
	records := current.Records().Processes
	var processes []metrics.Process
	for _, record := range records {
		if host == "" && record.Host != records[0].Host {
			return command.UsageErrorf("the network has several hosts, such as %s and %s; name this machine with --host",
				records[0].Host, record.Host)
		}
		if host != "" && record.Host != host || c.Directory.IsVolumeOfOtherProcess(record.Name) {
			continue
		}
		state, err := c.Directory.GetProcessState(record.Name)
		if err != nil {
			return err
		}
		// Credentials that are missing, invalid or expired are reported as expired at time 0.
		process := metrics.Process{Name: record.Name, Role: record.Role, IsRunning: state.PID != 0, CertificateExpiry: ir.Time(0).Std()}
		if credentials, err := c.Directory.LoadProcessCredentials(record.Name); err == nil {
			process.CertificateExpiry = credentials.GetExpiry()
		} else {
			c.Logf("warning: %v", err)
		}
		processes = append(processes, process)
	}
	if len(processes) == 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "no process is on host %q; `hopgate ps` lists the hosts", host)
	}
	if c.JSON {
		return command.PrintList(c, processes, nil, nil)
	}
	return metrics.WriteProcesses(c.Stdout, processes)
}
