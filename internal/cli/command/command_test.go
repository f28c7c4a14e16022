package command

import (
	"strings"
	"testing"
)

func TestPrintList(t *testing.T) {
	for isJSON, expected := range map[bool]string{false: "TEXT\né b\n\"\\x1b[2J\\n\"\n", true: "\"é b\"\n\"\\u001b[2J\\n\"\n"} {
		var output strings.Builder
		err := PrintList(&Context{JSON: isJSON, Stdout: &output}, []string{"é b", "\x1b[2J\n"}, []string{"TEXT"}, func(text string) []any { return []any{text} })
		if err != nil || output.String() != expected {
			t.Errorf("output is %q (error %v), expected %q", &output, err, expected)
		}
	}
}
