package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkRepeatedFlags refuses arguments that give two different values to a flag of target that is not a list, or to one
// key of a map. pflag would keep only the last.
func checkRepeatedFlags(target *cobra.Command, arguments []string) error {
	if target.DisableFlagParsing {
		return nil // A request for shell completion has the flags of another command.
	}
	values := map[string]string{}
	recordValue := func(name, value string) error {
		if earlier, isRepeated := values[name]; isRepeated && earlier != value {
			return fmt.Errorf("--%s has two values, %.80q and %.80q; give only one", name, earlier, value)
		}
		values[name] = value
		return nil
	}
	flags := pflag.NewFlagSet(target.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(target.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		switch kind := flag.Value.Type(); {
		case strings.HasSuffix(kind, "Slice"), strings.HasSuffix(kind, "Array"):
		case strings.HasPrefix(kind, "stringTo"):
			for pair := range strings.SplitSeq(value, ",") {
				key, element, _ := strings.Cut(pair, "=")
				if err := recordValue(flag.Name+" "+key, element); err != nil {
					return err
				}
			}
		default:
			return recordValue(flag.Name, value)
		}
		return nil
	})
}
