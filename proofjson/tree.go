package proofjson

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
)

// difference is the first position at which two trees differ. One of the nodes may be nil.
type difference struct {
	path             []string
	line             int
	actual, expected *jsontree.Node
}

func findDifference(path []string, actual, expected *jsontree.Node) *difference {
	// null and unsafe numbers are never valid, although they can survive decoding and encoding.
	if actual.Token == nil || actual.IsUnsafeNumber() || actual.Token != expected.Token {
		return &difference{path: path, line: actual.Line, actual: actual, expected: expected}
	}
	for _, key := range actual.Keys {
		if child := actual.Children[key]; expected.Children[key] == nil {
			return &difference{path: append(path, key), line: child.Line, actual: child, expected: nil}
		}
	}
	for _, key := range expected.Keys {
		if actual.Children[key] == nil {
			return &difference{path: append(path, key), line: actual.Line, actual: nil, expected: expected.Children[key]}
		}
		if found := findDifference(append(path, key), actual.Children[key], expected.Children[key]); found != nil {
			return found
		}
	}
	return nil
}

// compareWithDocument fails with code unless actual is the JSON form of document. An error about a
// differing value quotes the expected one after source, unless source is empty.
func compareWithDocument(actual *jsontree.Node, document any, code ir.Code, source string) error {
	text, err := json.Marshal(document)
	if err != nil {
		return ir.AsError(err, ir.CodeInternal)
	}
	expected, err := jsontree.Parse(text)
	if err != nil {
		return err
	}
	found := findDifference(nil, actual, expected)
	if found == nil {
		return nil
	}
	var problem string
	switch {
	case found.expected == nil:
		problem = "is an unknown key or a surplus element"
	case found.actual == nil:
		problem = "is missing"
	case source == "":
		problem = "has the wrong type, range or encoding: " + jsontree.FormatScalar(found.actual.Token)
	default:
		problem = fmt.Sprintf("is %s, but %s %s", jsontree.FormatScalar(found.actual.Token), source, jsontree.FormatScalar(found.expected.Token))
	}
	refusal := ir.Errorf(code, "%.160q at line %d %s", strings.Join(found.path, "."), found.line, problem)
	if len(found.path) > 1 && found.path[0] == "hops" {
		if index, err := strconv.Atoi(found.path[1]); err == nil && index < ir.MaxHops {
			return refusal.AtHop(index)
		}
	}
	return refusal
}
