package topology

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/fallowmere/hopgate/ir"
)

// Bounds on the text of one error.
const maxReportedProblems, maxProblemLength = 50, 400

// problemList collects the mistakes in a file, so that one run reports all of them.
type problemList []string

// add records a problem of the item at line, which is 0 if the item is not from a file.
func (p *problemList) add(line int, format string, arguments ...any) {
	if line > 0 {
		format = fmt.Sprintf("line %d: ", line) + format
	}
	*p = append(*p, escapeControls(ir.TruncateText(fmt.Sprintf(format, arguments...), maxProblemLength)))
}

// toError returns one error with a line per problem, or nil if there is none.
func (p problemList) toError(code ir.Code) error {
	if len(p) == 0 {
		return nil
	}
	if len(p) == 1 {
		return ir.Errorf(code, "%s", p[0])
	}
	text := strings.Join(p[:min(len(p), maxReportedProblems)], "\n  ")
	if len(p) > maxReportedProblems {
		text += fmt.Sprintf("\n  and %d more", len(p)-maxReportedProblems)
	}
	return ir.Errorf(code, "%d errors:\n  %s", len(p), text)
}

// escapeControls replaces each character that could control a terminal by its escape sequence.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func newArgumentError(format string, arguments ...any) error {
	return ir.Errorf(ir.CodeInvalidArgument, "%s", escapeControls(fmt.Sprintf(format, arguments...)))
}
