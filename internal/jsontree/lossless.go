package jsontree

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// escapeSize is the size of an escape such as \u00e9.
const escapeSize = 6

// CheckSurrogates refuses an escaped surrogate without its pair, which encoding/json replaces with U+FFFD.
// text must be valid JSON.
func CheckSurrogates(text []byte) error {
	for {
		offset := bytes.IndexByte(text, '\\')
		if offset < 0 {
			return nil
		}
		text = text[offset:]
		switch first := decodeEscape(text); {
		case !utf16.IsSurrogate(first):
			text = text[2:]
		case utf16.DecodeRune(first, decodeEscape(text[escapeSize:])) == unicode.ReplacementChar:
			return fmt.Errorf("the escape %s is a surrogate without its pair, and has no UTF-8 encoding", text[:escapeSize])
		default:
			text = text[2*escapeSize:]
		}
	}
}

// decodeEscape returns the code unit of the \u escape at the start of text, or 0.
func decodeEscape(text []byte) rune {
	if len(text) < escapeSize || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(string(text[2:escapeSize]), 16, 16) // Valid JSON has four digits.
	return rune(unit)
}

// CheckNulls refuses null, which encoding/json treats as an absent key. text must be valid JSON.
func CheckNulls(text []byte) error {
	if !bytes.Contains(text, []byte("null")) {
		return nil
	}
	decoder, lastString := json.NewDecoder(bytes.NewReader(text)), ""
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		switch value := token.(type) {
		case nil:
			return fmt.Errorf("the null after %.80q is not accepted; give a value, or omit the key", lastString)
		case string:
			lastString = value
		}
	}
	return nil
}

// CheckRepeatedKeys refuses an object with two keys that differ at most in case, of which encoding/json keeps only
// the last. text must have passed DecodeKnownFields into a type without maps, which bounds an object's distinct keys.
func CheckRepeatedKeys(text []byte) error {
	var openObjects [][]string
	var lastString []byte
	for offset := 0; offset < len(text); offset++ {
		switch text[offset] {
		case '{':
			openObjects = append(openObjects, nil)
		case '}':
			openObjects = openObjects[:len(openObjects)-1]
		case '"':
			start := offset
			for offset++; text[offset] != '"'; offset++ {
				if text[offset] == '\\' {
					offset++
				}
			}
			lastString = text[start : offset+1]
		case ':':
			var key string
			_ = json.Unmarshal(lastString, &key) // It is a valid string.
			keys := &openObjects[len(openObjects)-1]
			if slices.ContainsFunc(*keys, func(earlier string) bool { return strings.EqualFold(earlier, key) }) {
				return fmt.Errorf("key %.80q is repeated", key)
			}
			*keys = append(*keys, key)
		}
	}
	return nil
}
