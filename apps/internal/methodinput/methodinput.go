// Package methodinput decodes the JSON input of an application's methods, and refuses keys that a method would ignore.
//
// Its errors are the results of calls, so a change of what it accepts, or of a text, needs new application versions.
package methodinput

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/jsontree"
)

// maxSize exceeds the largest valid input, a proposal whose every byte is escaped.
const maxSize = 256 << 10

// maxTokenCount exceeds the JSON tokens of the largest valid input. Each costs far more than a byte of a string.
const maxTokenCount = 512

// hasTooManyTokens reports whether encoded starts with more than maxTokenCount valid tokens.
func hasTooManyTokens(encoded []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	for range maxTokenCount + 1 {
		if _, err := decoder.Token(); err != nil {
			return false
		}
	}
	return true
}

// Keys are the keys of one method besides "method".
type Keys struct {
	Allowed []string
	// Required is the part of Allowed whose zero value has an effect, so that the method cannot notice its absence.
	Required []string
}

// Decode is jsontree.Decode for an object whose "method" selects its keys in methods. It ignores a byte-order mark.
// The caller refuses a method that methods lacks.
func Decode[T any](encoded []byte, methods map[string]Keys) (request T, err error) {
	if len(encoded) > maxSize {
		return request, fmt.Errorf("the input has %d bytes, the limit is %d", len(encoded), maxSize)
	}
	encoded = jsontree.TrimByteOrderMark(encoded)
	if hasTooManyTokens(encoded) {
		return request, fmt.Errorf("the input has more than %d JSON tokens", maxTokenCount)
	}
	var values map[string]any
	if err = jsontree.Decode(encoded, &request); err == nil {
		err = errors.Join(jsontree.CheckSurrogates(encoded), json.Unmarshal(encoded, &values))
	}
	if err != nil {
		if described := jsontree.DescribeTypeError(err); described != nil {
			err = described
		}
		return request, fmt.Errorf("invalid JSON: %v", err) //nolint:errorlint // Its code is not the call's.
	}
	method, _ := values["method"].(string)
	keys, isKnown := methods[method]
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if isKnown && key != "method" && !slices.Contains(keys.Allowed, key) {
			return request, fmt.Errorf("method %s has no key %q; its keys are %q", method, key, keys.Allowed)
		}
	}
	for _, key := range keys.Required {
		if values[key] == nil {
			return request, fmt.Errorf("method %s needs the key %q", method, key)
		}
	}
	return request, nil
}
