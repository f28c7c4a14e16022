package topology

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/ir"
)

// maxFlowsSize bounds a flows file, in bytes. It exceeds the flows of the largest generated topology.
const maxFlowsSize = 16 << 20

// flowColumns are the columns of a flows file. The first three are required.
var flowColumns = []string{"source", "destination", "weight", "ordered", "hops", "floor_ms"}

// Flow is an ordered pair's share of the traffic.
type Flow struct {
	Source, Destination string
	Weight              float64
	Ordered             bool
	// Line is the line in a flows file, or 0.
	Line int
}

// ParseFlows reads a flows CSV, in which some row must have a weight above 0.
func ParseFlows(input io.Reader) (flows []Flow, err error) {
	contents, err := io.ReadAll(io.LimitReader(input, maxFlowsSize+1))
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: %v", err)
	}
	if len(contents) > maxFlowsSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "flows: the file has more than %d bytes", maxFlowsSize)
	}
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(contents, []byte("\ufeff"))))
	reader.FieldsPerRecord = -1
	var columns []string
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: %v", err)
		}
		line, _ := reader.FieldPos(0)
		switch {
		case strings.TrimSpace(strings.Join(record, "")) == "":
		case columns == nil:
			columns, err = parseFlowHeader(record)
		default:
			var parsed Flow
			parsed, err = parseFlow(columns, record)
			parsed.Line = line
			flows = append(flows, parsed)
		}
		if err != nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "flows, line %d: %v", line, err)
		}
	}
	if !slices.ContainsFunc(flows, func(flow Flow) bool { return flow.Weight > 0 }) {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "flows: no row has a weight above 0")
	}
	return flows, nil
}

// parseFlowHeader returns the columns' names. A column without a name must have only empty cells.
func parseFlowHeader(record []string) (columns []string, err error) {
	for _, cell := range record {
		name := strings.ToLower(strings.TrimSpace(cell))
		if !utf8.ValidString(cell) || strings.ContainsAny(name, ";\t\r") {
			return nil, fmt.Errorf("the header has %.80q; save the file as UTF-8 with commas "+
				"between the fields, and LF or CRLF line endings", cell)
		}
		if name != "" && (!slices.Contains(flowColumns, name) || slices.Contains(columns, name)) {
			return nil, fmt.Errorf("column %q is unknown or repeated; the header's columns are %s",
				cell, strings.Join(flowColumns, ", "))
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

func parseFlow(columns, record []string) (parsed Flow, err error) {
	if len(record) != len(columns) {
		return Flow{}, fmt.Errorf("the row has %d fields, expected %d", len(record), len(columns))
	}
	for index, name := range columns {
		if name == "" && strings.TrimSpace(record[index]) != "" {
			return Flow{}, fmt.Errorf("field %d is %q, and its column has no name", index+1, record[index])
		}
	}
	getCell := func(name string) string {
		if index := slices.Index(columns, name); index >= 0 {
			return strings.TrimSpace(record[index])
		}
		return ""
	}
	parsed.Weight, err = strconv.ParseFloat(getCell("weight"), 64)
	if err != nil || !(parsed.Weight >= 0 && parsed.Weight <= math.MaxFloat32) {
		return Flow{}, fmt.Errorf("weight %q is not a finite number of at least 0", getCell("weight"))
	}
	if ordered := getCell("ordered"); ordered != "" {
		if parsed.Ordered, err = strconv.ParseBool(ordered); err != nil {
			return Flow{}, fmt.Errorf("ordered is %q, expected true or false", ordered)
		}
	}
	parsed.Source, parsed.Destination = getCell("source"), getCell("destination")
	return parsed, nil
}
