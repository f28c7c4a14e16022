package cli

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fallowmere/hopgate/internal/cli/command"
)

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	exemptCount := 0
	var checkCommand func(*cobra.Command)
	checkCommand = func(target *cobra.Command) {
		target.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			isExempt := slices.Contains(flagsWithEmptyValue[target.CommandPath()], flag.Name)
			if err := flag.Value.Set(""); (err == nil) != isExempt {
				t.Errorf("%s --%s with an empty value has the error %v", target.CommandPath(), flag.Name, err)
			}
			if isExempt {
				exemptCount++
			}
		})
		if usage := target.UsageString(); strings.Contains(usage, "(default [])") {
			t.Errorf("the usage of %s shows an empty default: %s", target.CommandPath(), usage)
		}
		for _, child := range target.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(NewRoot(&command.Context{}))
	for _, names := range flagsWithEmptyValue {
		exemptCount -= len(names)
	}
	if exemptCount != 0 {
		t.Errorf("flagsWithEmptyValue has %d flags that do not exist", -exemptCount)
	}
}

func TestEmptyFlagIsAUsageErrorThatNamesIt(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	for _, line := range []string{
		"send --from A --to B --payload-file=", "call --ledger A --app lending --idempotency-key=", "ps --dir=",
		"route --from A --to B --exclude=,", "archive --ledger A --ledger=",
	} {
		var output bytes.Buffer
		arguments := strings.Fields(line)
		status := Run(t.Context(), &command.Context{Stdout: &output, Stderr: &output}, arguments)
		name, _, _ := strings.Cut(arguments[len(arguments)-1], "=")
		if status != exitUsage || !strings.Contains(output.String(), name+`" flag: the value is empty`) {
			t.Errorf("%q has the status %d and the output %q, expected a usage error", line, status, &output)
		}
	}
}
