package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagsWithEmptyValue lists, by command, the flags whose empty value has a meaning. Any other flag would treat the
// value of an unset shell variable as absent.
var flagsWithEmptyValue = map[string][]string{
	"hopgate send":       {"payload"},
	"hopgate call":       {"input"},
	"hopgate query":      {"input"},
	"hopgate policy set": {"protocols", "excluded-ledgers", "allowed-sources", "allowed-senders"},
	"hopgate resolve":    {"result"},
	// An ordered channel can have the empty name, and that of an application has no sender.
	"hopgate channel delete": {"channel", "sender"},
}

// nonEmptyValue is a flag's value that refuses empty text, and a list with only separators.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if strings.Trim(text, ", ") == "" {
		return errors.New("the value is empty; give one, or omit the flag")
	}
	return v.Value.Set(text)
}

// refuseEmptyFlags makes an empty value a usage error for the text and list flags of target and its subcommands.
// The other types refuse it themselves.
func refuseEmptyFlags(target *cobra.Command) {
	target.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		isExempt := slices.Contains(flagsWithEmptyValue[target.CommandPath()], flag.Name)
		if strings.HasPrefix(flag.Value.Type(), "string") && !isExempt {
			flag.Value = nonEmptyValue{flag.Value}
			if flag.DefValue == "[]" {
				flag.DefValue = "" // The help omits an empty default only for pflag's own list types.
			}
		}
	})
	for _, child := range target.Commands() {
		refuseEmptyFlags(child)
	}
}
