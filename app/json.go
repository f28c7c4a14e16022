package app

import (
	"encoding/json"
	"fmt"

	"github.com/fallowmere/hopgate/internal/jsontree"
)

// DecodeJSON decodes a call's input, a query or a payload, and refuses unknown keys. It ignores a
// byte-order mark.
func DecodeJSON[T any](encoded []byte) (value T, err error) {
	if err := jsontree.DecodeKnownFields(jsontree.TrimByteOrderMark(encoded), &value); err != nil {
		return value, fmt.Errorf("invalid JSON: %w", err)
	}
	return value, nil
}

// EncodeJSON encodes value. It panics, which rolls the handler back, if the type has no JSON form.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Load returns the value that Store put under key, or the zero value and false. It panics, which
// rolls the handler back, if the stored value is not of type T.
func Load[T any](view View, key string) (value T, ok bool) {
	encoded := view.Get(key)
	if encoded == nil {
		return value, false
	}
	if err := json.Unmarshal(encoded, &value); err != nil {
		panic(err)
	}
	return value, true
}

// Store puts value under key as JSON.
func Store(ctx Context, key string, value any) { ctx.Set(key, EncodeJSON(value)) }
