package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	leadingZerosPattern = regexp.MustCompile(`^([-+]?)[0_]+(\d)`)
	daysPattern         = regexp.MustCompile(`^[-+]?\d{1,6}d`)
)

// rewrittenValue is a flag's value that gets its text through rewrite.
type rewrittenValue struct {
	pflag.Value
	rewrite func(text string) string
}

func (v rewrittenValue) Set(text string) error { return v.Value.Set(v.rewrite(text)) }

// trimLeadingZeros keeps pflag from reading a padded number as octal.
func trimLeadingZeros(text string) string { return leadingZerosPattern.ReplaceAllString(text, "$1$2") }

// convertDaysToHours rewrites a leading count of days, a unit that time.ParseDuration lacks.
func convertDaysToHours(text string) string {
	return daysPattern.ReplaceAllStringFunc(text, func(days string) string {
		dayCount, _ := strconv.Atoi(strings.TrimSuffix(days, "d")) // daysPattern has matched.
		return fmt.Sprintf("%dh", 24*dayCount)
	})
}

// rewriteNumberFlags applies those functions to the integer and duration flags of target and its subcommands.
func rewriteNumberFlags(target *cobra.Command) {
	target.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch kind := flag.Value.Type(); {
		case strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int"):
			flag.Value = rewrittenValue{flag.Value, trimLeadingZeros}
		case kind == "duration":
			flag.Value = rewrittenValue{flag.Value, convertDaysToHours}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // The help omits that default for every type.
			}
		}
	})
	for _, child := range target.Commands() {
		rewriteNumberFlags(child)
	}
}
