package jsontree

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// ErrTrailingData is the error for text after a JSON value.
var ErrTrailingData = errors.New("data after the value")

// DecodeKnownFields is json.Unmarshal that refuses unknown keys. It is for input that only this
// implementation reads: it builds no tree, so it is faster than Decode and has none of its limits.
func DecodeKnownFields(text []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return ErrTrailingData
	}
	return nil
}

// DescribeTypeError restates an error about a key's type without Go's names. It returns nil for any other err.
func DescribeTypeError(err error) error {
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && typeErr.Field != "" {
		return fmt.Errorf("key %q has a JSON %s, expected %v", typeErr.Field, typeErr.Value, typeErr.Type.Kind())
	}
	return nil
}

// TrimByteOrderMark returns text without a leading UTF-8 byte-order mark.
func TrimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }
