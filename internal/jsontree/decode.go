package jsontree

import (
	"encoding/json"
	"reflect"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// Decode is json.Unmarshal without its ambiguities. It also refuses unknown, duplicate and
// differently cased keys, an array of the wrong length, null for a type without nil, a minus sign,
// and a value above 2^53 - 1 for a signed integer. Every field of value needs a json tag.
func Decode(text []byte, value any) error {
	root, err := Parse(text)
	if err == nil {
		err = checkNode(root, reflect.TypeOf(value).Elem(), "the document")
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

func checkNode(node *Node, target reflect.Type, name string) error {
	kind := target.Kind()
	switch {
	case node.Token == nil && kind != reflect.Pointer && kind != reflect.Slice && kind != reflect.Map:
		return ir.Errorf(ir.CodeMalformed, "%s at line %d must not be null", name, node.Line)
	case kind == reflect.Pointer && node.Token != nil:
		return checkNode(node, target.Elem(), name)
	case kind == reflect.Array && node.Children != nil && len(node.Keys) != target.Len():
		return ir.Errorf(ir.CodeMalformed, "%s at line %d has %d elements, expected %d", name, node.Line, len(node.Keys), target.Len())
	case node.IsUnsafeNumber() && reflect.Zero(target).CanInt():
		return ir.Errorf(ir.CodeMalformed, "%s at line %d is %s, expected an integer from 0 to 2^53 - 1",
			name, node.Line, FormatScalar(node.Token))
	}
	for _, key := range node.Keys {
		var err error
		switch child := node.Children[key]; kind {
		case reflect.Struct:
			fieldType := findField(target, key)
			if fieldType == nil {
				return ir.Errorf(ir.CodeMalformed, "unknown field %.80q at line %d; keys are case-sensitive", key, child.Line)
			}
			err = checkNode(child, fieldType, key)
		case reflect.Slice, reflect.Array, reflect.Map:
			err = checkNode(child, target.Elem(), "an element of "+name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findField returns the type of the field of structure whose JSON key is key, or nil.
func findField(structure reflect.Type, key string) reflect.Type {
	for field := range structure.Fields() {
		if field.Anonymous {
			if found := findField(field.Type, key); found != nil {
				return found
			}
		} else if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == key && name != "-" {
			return field.Type
		}
	}
	return nil
}
