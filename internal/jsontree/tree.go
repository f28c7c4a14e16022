// Package jsontree reads JSON that every verifier must read in the same way.
package jsontree

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/ir"
)

// Limits of a JSON text. A proof has a depth of 5, and a manifest a depth of 7.
const maxDepth, maxValueCount = 8, 1 << 18

// Node is a JSON value with its line. An array's keys are its decimal indices.
type Node struct {
	Line int
	// Token is a scalar, or the json.Delim that opens an object or an array.
	Token    json.Token
	Keys     []string
	Children map[string]*Node
}

// GetScalar returns the token of the child at key, or nil.
func (n *Node) GetScalar(key string) json.Token {
	if child := n.Children[key]; child != nil {
		return child.Token
	}
	return nil
}

// IsUnsafeNumber reports whether n is a number other than a decimal integer from 0 to 2^53 - 1.
func (n *Node) IsUnsafeNumber() bool {
	number, isNumber := n.Token.(json.Number)
	if !isNumber {
		return false
	}
	_, err := strconv.ParseUint(number.String(), 10, 53)
	return err != nil
}

// FormatScalar describes token for an error message.
func FormatScalar(token json.Token) string {
	switch token {
	case nil:
		return "null or missing"
	case json.Delim('{'):
		return "an object"
	case json.Delim('['):
		return "an array"
	}
	if text, ok := token.(string); ok {
		return fmt.Sprintf("%.80q", text)
	}
	return fmt.Sprintf("%.80s", fmt.Sprint(token))
}

type treeParser struct {
	text                     []byte
	decoder                  *json.Decoder
	offset, line, valueCount int
}

// Parse parses one JSON value and refuses duplicate keys and invalid UTF-8.
func Parse(text []byte) (*Node, error) {
	if !utf8.Valid(text) {
		return nil, ir.Errorf(ir.CodeMalformed, "JSON is not valid UTF-8")
	}
	parser := treeParser{text: text, decoder: json.NewDecoder(bytes.NewReader(text)), line: 1}
	parser.decoder.UseNumber()
	root, err := parser.readValue(maxDepth)
	if err == nil {
		if _, endErr := parser.readToken(); !errors.Is(endErr, io.EOF) {
			err = errors.New("unexpected data after the value")
		}
	}
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "JSON at line %d: %v", parser.line, err)
	}
	return root, nil
}

func (p *treeParser) readToken() (json.Token, error) {
	token, err := p.decoder.Token()
	end := int(p.decoder.InputOffset())
	p.line += bytes.Count(p.text[p.offset:end], []byte("\n"))
	p.offset = end
	return token, err
}

func (p *treeParser) readValue(remainingDepth int) (*Node, error) {
	p.valueCount++
	if p.valueCount > maxValueCount || remainingDepth == 0 {
		return nil, fmt.Errorf("more than %d values or %d levels", maxValueCount, maxDepth)
	}
	token, err := p.readToken()
	value := &Node{Line: p.line, Token: token}
	if _, isContainer := token.(json.Delim); err != nil || !isContainer {
		return value, err
	}
	value.Children = map[string]*Node{}
	for p.decoder.More() {
		key := strconv.Itoa(len(value.Keys))
		if token == json.Delim('{') {
			keyToken, err := p.readToken()
			if err != nil {
				return nil, err
			}
			key, _ = keyToken.(string)
			if value.Children[key] != nil {
				return nil, fmt.Errorf("duplicate key %.80q", key)
			}
		}
		if value.Children[key], err = p.readValue(remainingDepth - 1); err != nil {
			return nil, err
		}
		value.Keys = append(value.Keys, key)
	}
	_, err = p.readToken()
	return value, err
}
