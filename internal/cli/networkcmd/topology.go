package networkcmd

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func newTopologyCommand(c *command.Context) *cobra.Command {
	generate := &cobra.Command{Use: "generate", Short: "Print a random topology; the same flags give the same one", Args: cobra.NoArgs}
	var options topology.GenerateOptions
	flags := generate.Flags()
	flags.IntVar(&options.LedgerCount, "ledgers", 60, "number of ledgers, hubs included")
	flags.IntVar(&options.HubCount, "hubs", 2, "number of hubs")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random choices")
	flags.Float64Var(&options.Skew, "skew", 1, "Zipf exponent of the ledgers' traffic; 0 is uniform")
	flowsPath := flags.String("flows", "", "also write flows for bench to this CSV `file`")
	generate.RunE = func(*cobra.Command, []string) error {
		description, flows, err := topology.Generate(options)
		if err != nil {
			return command.UsageErrorf("%v", err)
		}
		if *flowsPath != "" {
			encoded, err := encodeFlows(description, flows)
			if err == nil {
				err = os.WriteFile(*flowsPath, encoded, 0o644)
			}
			if err != nil {
				return err
			}
		}
		encoder := json.NewEncoder(c.Stdout)
		if !c.JSON {
			encoder.SetIndent("", "  ")
		}
		return encoder.Encode(description)
	}
	group := &cobra.Command{Use: "topology", Short: "Generate topologies and flows"}
	group.AddCommand(generate, &cobra.Command{
		Use:   "flows",
		Short: "Print the flows of the fallowmere preset as CSV",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			_, err := io.WriteString(c.Stdout, topology.FallowmereFlows)
			return err
		},
	})
	return group
}

// encodeFlows returns flows as CSV, with the hops and floor of each one's best path.
func encodeFlows(description *topology.Topology, flows []topology.Flow) ([]byte, error) {
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.Reader})
	if err != nil {
		return nil, err
	}
	current := network.Registry
	encoded := bytes.NewBufferString("source,destination,weight,ordered,hops,floor_ms\n")
	for _, flow := range flows {
		route, err := routing.Find(current, routing.Request{
			Source:      current.GetLedgerByName(flow.Source).ID,
			Destination: current.GetLedgerByName(flow.Destination).ID,
		})
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(encoded, "%s,%s,%.6g,%t,%d,%d\n", flow.Source, flow.Destination, flow.Weight, flow.Ordered, route.Path.Len(), route.Floor)
	}
	return encoded.Bytes(), nil
}
