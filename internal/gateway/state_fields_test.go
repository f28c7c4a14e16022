package gateway

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// listStoredNames returns the JSON names of the fields of structType and of the structs that it embeds.
func listStoredNames(structType reflect.Type) (names []string) {
	for field := range structType.Fields() {
		switch tagName, _, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case field.Anonymous:
			names = append(names, listStoredNames(field.Type)...)
		case field.IsExported():
			names = append(names, cmp.Or(tagName, field.Name))
		}
	}
	return names
}

// encoding/json silently omits a field whose name another embedded struct has too.
func TestNoTwoPartsStoreAFieldUnderOneName(t *testing.T) {
	outStreams, _ := reflect.TypeFor[sourceState]().FieldByName("OutStreams")
	outStream := outStreams.Type.Elem().Elem()
	for _, structType := range []reflect.Type{reflect.TypeFor[state](), reflect.TypeFor[shares](), outStream} {
		names := slices.Sorted(slices.Values(listStoredNames(structType)))
		for index := 1; index < len(names); index++ {
			if strings.EqualFold(names[index-1], names[index]) {
				t.Errorf("%s has two fields with the name %s", structType, names[index])
			}
		}
	}
}
