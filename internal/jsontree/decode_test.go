package jsontree_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/registry"
)

func TestDecodeRefusesAmbiguousJSON(t *testing.T) {
	for text, expected := range map[string]string{
		`{"number": 1, "operators": null, "links": [{"between": [1, 2], "key_sets": [null, {"Role": "a"}]}]}`: "",

		"{\"number\": 1,\n\"number\": 2}":                `line 2: duplicate key "number"`,
		"{\"operators\": {\n\"Threshold\": 1}}":          `unknown field "Threshold" at line 2`,
		`{"linkſ": []}`:                                  "unknown field",
		`{"links": [{"between": [1, 2, 3]}]}`:            "has 3 elements, expected 2",
		`{"links": [{"removed": null}]}`:                 "removed at line 1 must not be null",
		`{"operators": {"valid_until": -0}}`:             "expected an integer from 0",
		`{"operators": {"threshold": 9007199254740992}}`: "expected an integer from 0",
		"{\"description\": \"\xff\"}":                    "not valid UTF-8",
		`{} {}`:                                          "unexpected data",
	} {
		err := jsontree.Decode([]byte(text), &registry.Revision{})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%q) = %v, expected %q", text, err, expected)
		}
	}
}
