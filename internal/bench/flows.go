package bench

import (
	"bufio"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

const (
	byteOrderMark = "\ufeff"
	// orderedShare is the share of ordered pairs among uniform flows.
	orderedShare = 0.22
)

// flow is one ordered pair's share of the traffic.
type flow struct {
	route   *route
	weight  float64
	ordered bool
}

// skipByteOrderMark returns input without its leading UTF-8 byte-order mark.
func skipByteOrderMark(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = buffered.Discard(len(byteOrderMark))
	}
	return buffered
}

func newLineError(file string, line int, err error) error {
	cause := ir.AsError(err, ir.CodeInvalidArgument)
	return ir.Errorf(cause.Code, "%s, line %d: %s", file, line, cause.Detail)
}

// parseFlows reads a flows CSV, and omits the rows with a weight of 0.
func parseFlows(input io.Reader, routes *routeTable) (flows []flow, err error) {
	rows, err := topology.ParseFlows(input)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		r, err := routes.findRoute(row.Source, row.Destination, nil)
		if err == nil && len(r.hops) == 0 && row.Weight > 0 {
			err = ir.Errorf(ir.CodeNoPath, "there is no allowed path from %s to %s; `hopgate route` says why",
				row.Source, row.Destination)
		}
		if err != nil {
			return nil, newLineError("flows", row.Line, err)
		}
		if row.Weight > 0 {
			flows = append(flows, flow{route: r, weight: row.Weight, ordered: row.Ordered})
		}
	}
	return flows, nil
}

// getDefaultFlows returns the reference flows if the network has their ledgers and paths, and
// otherwise the same weight for every pair with a path.
func getDefaultFlows(routes *routeTable, seed uint64) ([]flow, error) {
	if flows, err := parseFlows(strings.NewReader(topology.FallowmereFlows), routes); err == nil {
		return flows, nil
	}
	var flows []flow
	random := rand.New(rand.NewPCG(seed, 0))
	ledgers := routes.registry.Records().Ledgers
	for _, source := range ledgers {
		for _, destination := range ledgers {
			r, err := routes.findRoute(source.Name, destination.Name, nil)
			if err != nil {
				return nil, err
			}
			if len(r.hops) > 0 {
				flows = append(flows, flow{route: r, weight: 1, ordered: random.Float64() < orderedShare})
			}
		}
	}
	if len(flows) == 0 {
		return nil, ir.Errorf(ir.CodeNoPath, "no pair of ledgers has an allowed path; add a link")
	}
	return flows, nil
}
