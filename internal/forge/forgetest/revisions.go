package forgetest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"strings"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// NewRevision returns the contents of the next revision with changes.
func (n *Network) NewRevision(changes registry.Records) registry.Revision {
	revision := registry.Revision{Number: n.Registry.Revision() + 1, Previous: n.Registry.Network(), Records: changes}
	if revisions := n.Registry.Revisions(); len(revisions) > 0 {
		revision.Previous = sha256.Sum256(revisions[len(revisions)-1])
	}
	return revision
}

func (n *Network) signAsOperators(digest ir.Hash) ir.Quorum {
	operators := &registry.KeySet{Active: 1, Epochs: []registry.Epoch{*n.Registry.Records().Operators}}
	quorum, err := n.SignQuorum(operators, digest)
	n.Check(err)
	quorum.Epoch = 0
	return quorum
}

// SignRevisionV1 returns body, whatever it contains, as a signed revision of format version 1.
func (n *Network) SignRevisionV1(body []byte) []byte {
	quorum := n.signAsOperators(ir.HashForRole("operator", sha256.Sum256(body)))
	return quorum.Append(wire.AppendBytes([]byte{1}, body))
}

func (n *Network) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	n.Check(err)
	return encoded
}

// ReviseV1 applies a revision of format version 1 with changes.
func (n *Network) ReviseV1(changes registry.Records) {
	next, err := n.Registry.Apply(n.SignRevisionV1(n.encodeJSON(n.NewRevision(changes))))
	n.Check(err)
	n.Registry = next
}

// NewHandover returns the changes that replace the operator keys.
func (n *Network) NewHandover() registry.Records {
	return registry.Records{Operators: new(n.NewEpoch(fmt.Sprint("operator/", n.Registry.Revision()+1), 3, 2))}
}

// NewClient returns the changes that add the client called name.
func (n *Network) NewClient(name string) registry.Records {
	return registry.Records{Clients: []registry.Client{{Name: name, Key: n.NewEpoch(name, 1, 1).Keys[0]}}}
}

// EncodeWithEveryKey returns the JSON of revision with the keys of zero fields too.
func (n *Network) EncodeWithEveryKey(revision registry.Revision) []byte {
	return n.encodeJSON(convertStructsToMaps(reflect.ValueOf(revision)))
}

func convertStructsToMaps(value reflect.Value) any {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		return convertStructsToMaps(value.Elem())
	case kind == reflect.Slice:
		elements := []any{}
		for _, element := range value.Seq2() {
			elements = append(elements, convertStructsToMaps(element))
		}
		return elements
	case kind == reflect.Struct:
		object := map[string]any{}
		for field, element := range value.Fields() {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.Anonymous {
				maps.Copy(object, convertStructsToMaps(element).(map[string]any))
			} else if field.IsExported() && key != "-" {
				object[key] = convertStructsToMaps(element)
			}
		}
		return object
	}
	return value.Interface()
}
