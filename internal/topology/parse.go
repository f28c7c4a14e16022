package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/ir"
)

// Bounds of a topology or hosts file.
const (
	// MaxFileSize is in bytes.
	MaxFileSize = 8 << 20
	// MaxLedgers keeps the manifest within the number of values that verifiers accept.
	MaxLedgers = 2000
	// maxListLength bounds each list.
	maxListLength = 16384
	// maxMappingLength exceeds the keys of any valid mapping. The decoder compares all pairs of keys.
	maxMappingLength = 32
	// maxValueCount bounds the keys and values of a file.
	maxValueCount = 1 << 18
)

var (
	unknownKeyPattern   = regexp.MustCompile(`(?s)field (.*) not found in type .*`)
	repeatedKeyPattern  = regexp.MustCompile(`(?s)field (.*) already set in type .*`)
	wrongTypePattern    = regexp.MustCompile("(?s)^(line \\d+): cannot unmarshal (\\S+)( `.*`)? into (.+)$")
	thousandsPattern    = regexp.MustCompile(`^\+?[1-9][\d_]*\.\d{3}$`)
	leadingZeroPattern  = regexp.MustCompile(`^\+?0[\d_]+$`)
	quotedNumberPattern = regexp.MustCompile("^`\\d+`$")

	// allowListKeys are the lists that allow everything if they are absent.
	allowListKeys = []string{"allowed_senders", "allowed_sources", "protocols"}
)

// Parse decodes a YAML or JSON topology. Build checks what it means.
func Parse(encoded []byte) (*Topology, error) {
	topology := &Topology{}
	sections, err := decodeDocument(encoded, topology)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "topology: %s", ir.AsError(err, ir.CodeMalformed).Detail)
	}
	for index := range topology.Ledgers {
		topology.Ledgers[index].line = getItemLine(sections["ledgers"], index)
	}
	for index := range topology.Links {
		topology.Links[index].line = getItemLine(sections["links"], index)
	}
	for index := range topology.Applications {
		topology.Applications[index].line = getItemLine(sections["applications"], index)
	}
	for index := range topology.Clients {
		topology.Clients[index].line = getItemLine(sections["clients"], index)
	}
	topology.signersLine = sections["signers"].Line
	return topology, nil
}

func getItemLine(section yaml.Node, index int) int {
	if index < len(section.Content) {
		return section.Content[index].Line
	}
	return section.Line
}

// decodeDocument strictly decodes one mapping into value, and returns the node of each key.
func decodeDocument(encoded []byte, value any) (sections map[string]yaml.Node, err error) {
	if len(encoded) > MaxFileSize {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileSize)
	}
	var root yaml.Node
	if err := yaml.Unmarshal(encoded, &root); err != nil {
		return nil, describeSyntaxError(encoded, err)
	}
	if _, err := countValues(&root); err != nil {
		return nil, err
	}
	var problems problemList
	decoder := yaml.NewDecoder(bytes.NewReader(encoded))
	decoder.KnownFields(true)
	err = decoder.Decode(value)
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		for _, text := range typeError.Errors {
			problems.add(0, "%s", describeTypeError(text))
		}
	} else if errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, describeSyntaxError(encoded, err)
	}
	if hasMoreData(decoder) {
		problems.add(0, "the file has data after its first document")
	}
	checkScalars(&root, listIntegerKeys(reflect.TypeOf(value)), &problems)
	if err := problems.toError(ir.CodeMalformed); err != nil {
		return nil, err
	}
	return sections, root.Decode(&sections)
}

// hasMoreData reports whether a further document of decoder is not empty.
func hasMoreData(decoder *yaml.Decoder) bool {
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); err != nil || document.Content[0].Tag != "!!null" {
			return !errors.Is(err, io.EOF)
		}
	}
}

// listIntegerKeys returns the keys of the integer fields in and below a type.
func listIntegerKeys(parent reflect.Type) (keys []string) {
	if kind := parent.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		return listIntegerKeys(parent.Elem())
	} else if kind != reflect.Struct {
		return nil
	}
	for field := range parent.Fields() {
		if zero := reflect.Zero(field.Type); zero.CanInt() || zero.CanUint() {
			keys = append(keys, field.Tag.Get("yaml"))
		}
		keys = append(keys, listIntegerKeys(field.Type)...)
	}
	return keys
}

// countValues returns the number of nodes from node down, and fails if they exceed a bound of the file.
func countValues(node *yaml.Node) (int, error) {
	if keyCount := len(node.Content) / 2; node.Kind == yaml.MappingNode && keyCount > maxMappingLength {
		return 0, fmt.Errorf("line %d: the mapping has %d keys, the limit is %d", node.Line, keyCount, maxMappingLength)
	}
	if length := len(node.Content); length > maxListLength {
		return 0, fmt.Errorf("line %d: the list has %d items, the limit is %d", node.Line, length, maxListLength)
	}
	total := 1
	for _, child := range node.Content {
		count, err := countValues(child)
		if err != nil {
			return 0, err
		}
		if total += count; total > maxValueCount {
			return 0, fmt.Errorf("line %d: the file has more than %d keys and values", child.Line, maxValueCount)
		}
	}
	return total, nil
}

func describeSyntaxError(encoded []byte, err error) error {
	text := escapeControls(strings.TrimPrefix(err.Error(), "yaml: "))
	if strings.HasPrefix(text, "line ") {
		return errors.New(text)
	}
	return fmt.Errorf("line %d: %s", findErrorLine(encoded, err), text)
}

// describeTypeError rewrites one of the decoder's errors without the names of Go types.
func describeTypeError(text string) string {
	match := wrongTypePattern.FindStringSubmatch(text)
	if match == nil {
		text = repeatedKeyPattern.ReplaceAllString(text, `repeated key "$1"`)
		return unknownKeyPattern.ReplaceAllString(text, `unknown key "$1"`)
	}
	line, tag, scalar, goType := match[1], match[2], strings.TrimSpace(match[3]), match[4]
	if tag == "!!str" && quotedNumberPattern.MatchString(scalar) && strings.HasPrefix(describeType(goType), "a whole number") {
		return fmt.Sprintf("%s: the value is the text %s, expected a whole number without quotes", line, scalar)
	}
	actual := cmp.Or(map[string]string{"!!seq": "a list", "!!map": "a mapping"}[tag], scalar)
	return fmt.Sprintf("%s: the value is %s, expected %s", line, actual, describeType(goType))
}

func describeType(goType string) string {
	switch goType {
	case "string":
		return "text"
	case "bool":
		return "true or false"
	case "int", "ir.Duration":
		return "a whole number"
	case "uint8":
		return "a whole number from 0 to 255"
	case "uint32", "uint64":
		return "a whole number from 0 to 2^" + strings.TrimPrefix(goType, "uint") + " - 1"
	}
	if strings.HasPrefix(goType, "[]") {
		return "a list"
	}
	return "a mapping"
}

// findErrorLine returns the line of an error for which the decoder names none: that of the first
// invalid byte, or else the last line of the shortest prefix that has the same error.
func findErrorLine(encoded []byte, cause error) int {
	offset := bytes.IndexRune(encoded, utf8.RuneError)
	if offset < 0 || !strings.Contains(cause.Error(), "UTF-8") {
		offset = sort.Search(len(encoded), func(last int) bool {
			err := yaml.Unmarshal(encoded[:last+1], &yaml.Node{})
			return err != nil && err.Error() == cause.Error()
		})
	}
	return 1 + bytes.Count(encoded[:offset], []byte("\n"))
}

// checkScalars refuses what the decoder would accept with a loss: it truncates fractions, reads a thousands point as a
// decimal one and a padded number as octal, drops empty list items, and cannot tell a zero window or an empty list from
// the default.
func checkScalars(parent *yaml.Node, integerKeys []string, problems *problemList) {
	for index, node := range parent.Content {
		var key string
		if index%2 == 1 && parent.Kind == yaml.MappingNode {
			key = parent.Content[index-1].Value
		}
		value, isInteger := cmp.Or(node.Alias, node), key != "" && slices.Contains(integerKeys, key)
		var number float64
		switch {
		case key == "challenge_window_ms" && node.Decode(&number) == nil && number == 0:
			problems.add(node.Line, "challenge_window_ms is 0; omit the key for the protocol's default")
		case node.Tag == "!!float" && node.Decode(&number) == nil && number != float64(int64(number)):
			problems.add(node.Line, "%s is not a whole number", node.Value)
		case isInteger && thousandsPattern.MatchString(value.Value):
			whole, fraction, _ := strings.Cut(value.Value, ".")
			problems.add(node.Line, "%s is %s, which is ambiguous; write %s or %s", key, value.Value, whole+fraction, whole)
		case isInteger && leadingZeroPattern.MatchString(value.Value):
			problems.add(node.Line, "%s is %s, which YAML can read as octal; write %s", key, value.Value,
				cmp.Or(strings.TrimLeft(value.Value, "+0_"), "0"))
		case slices.Contains(allowListKeys, key) && (value.Tag == "!!null" || value.Kind == yaml.SequenceNode && len(value.Content) == 0):
			problems.add(parent.Content[index-1].Line, "%s is empty; list at least one, or omit the key to allow all", key)
		case node.Tag == "!!null" && parent.Kind == yaml.SequenceNode:
			problems.add(node.Line, "the list item is empty")
		}
		checkScalars(node, integerKeys, problems)
	}
}
