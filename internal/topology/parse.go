package topology

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sort"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/ir"
)

// MaxFileSize bounds a topology or hosts file.
const MaxFileSize = 8 << 20

var (
	unknownKeyPattern = regexp.MustCompile(`field (.*) not found in type \S+`)
	wrongTypePattern  = regexp.MustCompile(`cannot unmarshal !!(\w+)(.*) into (\S+)`)
)

// Parse decodes a YAML or JSON topology. Build checks what it means.
func Parse(encoded []byte) (*Topology, error) {
	topology := &Topology{}
	sections, err := decodeDocument(encoded, topology)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "topology: %v", err)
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
	decoder := yaml.NewDecoder(bytes.NewReader(encoded))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, describeDecodeError(encoded, err)
	}
	var root yaml.Node
	if err := decoder.Decode(&root); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has data after its first document")
	}
	if err := yaml.Unmarshal(encoded, &root); err != nil {
		return nil, err
	}
	if err := checkScalars(&root); err != nil {
		return nil, err
	}
	return sections, root.Decode(&sections)
}

func describeDecodeError(encoded []byte, err error) error {
	typeError, ok := errors.AsType[*yaml.TypeError](err)
	if !ok {
		text := strings.TrimPrefix(err.Error(), "yaml: ")
		if strings.HasPrefix(text, "line ") {
			return errors.New(text)
		}
		return fmt.Errorf("line %d: %s", findErrorLine(encoded, err), text)
	}
	text := unknownKeyPattern.ReplaceAllString(typeError.Errors[0], `unknown key "$1"`)
	return errors.New(wrongTypePattern.ReplaceAllString(text, "the $1 value$2 does not fit the type $3"))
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

// checkScalars refuses what the decoder would accept with a loss: it truncates fractions, drops
// empty list items, and cannot tell a zero window from the default.
func checkScalars(parent *yaml.Node) error {
	for index, node := range parent.Content {
		var number float64
		if index%2 == 1 && parent.Kind == yaml.MappingNode && parent.Content[index-1].Value == "challenge_window_ms" && node.Decode(&number) == nil && number == 0 {
			return fmt.Errorf("line %d: challenge_window_ms is 0; omit the key for the protocol's default", node.Line)
		}
		if node.Tag == "!!float" && node.Decode(&number) == nil && number != float64(int64(number)) {
			return fmt.Errorf("line %d: %s is not a whole number", node.Line, node.Value)
		}
		if node.Tag == "!!null" && parent.Kind == yaml.SequenceNode {
			return fmt.Errorf("line %d: the list item is empty", node.Line)
		}
		if err := checkScalars(node); err != nil {
			return err
		}
	}
	return nil
}

// newLineError returns an error about the item at line, which is 0 if the item is not from a file.
func newLineError(line int, format string, arguments ...any) error {
	if line > 0 {
		format = fmt.Sprintf("line %d: ", line) + format
	}
	return ir.Errorf(ir.CodeInvalidArgument, format, arguments...)
}
