package bench

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

const (
	byteOrderMark = "\ufeff"
	// orderedShare is the share of ordered pairs among uniform flows.
	orderedShare = 0.22
	// maxFlowsSize bounds a flows file, in bytes. It exceeds the flows of the largest generated topology.
	maxFlowsSize = 16 << 20
)

// flowColumns are the columns of a flows file. The first three are required.
var flowColumns = []string{"source", "destination", "weight", "ordered", "hops", "floor_ms"}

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
	contents, err := io.ReadAll(io.LimitReader(skipByteOrderMark(input), maxFlowsSize+1))
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: %v", err)
	}
	if len(contents) > maxFlowsSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "flows: the file has more than %d bytes", maxFlowsSize)
	}
	reader := csv.NewReader(bytes.NewReader(contents))
	reader.FieldsPerRecord = -1
	var columns []string
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: %v", err)
		}
		var parsed flow
		switch {
		case strings.TrimSpace(strings.Join(record, "")) == "":
		case columns == nil:
			columns, err = parseFlowHeader(record)
		default:
			parsed, err = parseFlow(columns, record, routes)
		}
		if line, _ := reader.FieldPos(0); err != nil {
			return nil, newLineError("flows", line, err)
		}
		if parsed.weight > 0 {
			flows = append(flows, parsed)
		}
	}
	if len(flows) == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: no row has a weight above 0")
	}
	return flows, nil
}

// parseFlowHeader returns the columns' names. A column without a name must have only empty cells.
func parseFlowHeader(record []string) (columns []string, err error) {
	for _, cell := range record {
		name := strings.ToLower(strings.TrimSpace(cell))
		if !utf8.ValidString(cell) || strings.ContainsAny(name, ";\t\r") {
			return nil, fmt.Errorf("the header has %.80q; save the file as UTF-8 with commas between the fields, and LF or CRLF line endings", cell)
		}
		if name != "" && (!slices.Contains(flowColumns, name) || slices.Contains(columns, name)) {
			return nil, fmt.Errorf("column %q is unknown or repeated; the header's columns are %s", cell, strings.Join(flowColumns, ", "))
		}
		columns = append(columns, name)
	}
	for _, name := range flowColumns[:3] {
		if !slices.Contains(columns, name) {
			return nil, fmt.Errorf("the header lacks the column %q", name)
		}
	}
	return columns, nil
}

func parseFlow(columns, record []string, routes *routeTable) (parsed flow, err error) {
	if len(record) != len(columns) {
		return flow{}, fmt.Errorf("the row has %d fields, expected %d", len(record), len(columns))
	}
	for index, name := range columns {
		if name == "" && strings.TrimSpace(record[index]) != "" {
			return flow{}, fmt.Errorf("field %d is %q, and its column has no name", index+1, record[index])
		}
	}
	getCell := func(name string) string {
		if index := slices.Index(columns, name); index >= 0 {
			return strings.TrimSpace(record[index])
		}
		return ""
	}
	parsed.weight, err = strconv.ParseFloat(getCell("weight"), 64)
	if err != nil || !(parsed.weight >= 0 && parsed.weight <= math.MaxFloat32) {
		return flow{}, fmt.Errorf("weight %q is not a finite number of at least 0", getCell("weight"))
	}
	if ordered := getCell("ordered"); ordered != "" {
		if parsed.ordered, err = strconv.ParseBool(ordered); err != nil {
			return flow{}, fmt.Errorf("ordered is %q, expected true or false", ordered)
		}
	}
	if parsed.route, err = routes.findRoute(getCell("source"), getCell("destination"), nil); err != nil {
		return flow{}, err
	}
	if len(parsed.route.hops) == 0 && parsed.weight > 0 {
		return flow{}, ir.Errorf(ir.CodeNoPath, "there is no allowed path from %s to %s; `hopgate route` says why",
			getCell("source"), getCell("destination"))
	}
	return parsed, nil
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
