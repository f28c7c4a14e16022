package manual_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/testnet"
)

var (
	fencedBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	inlineCodePattern  = regexp.MustCompile("`([^`]+)`")
	// invocationPattern captures the arguments of the binary, or of the tutorial's, up to the next shell operator.
	invocationPattern = regexp.MustCompile(`(?m)(?:^|[;&|(] *|\w=\S* |\b(?:go run|time|sudo|do) ) *(?:[\w./]*/)?(?:hopgate|booking) +([^\n;&|#>)]*)`)
	quotedPattern     = regexp.MustCompile(`'[^'\n]*'|"[^"\n]*"`)
	commentPattern    = regexp.MustCompile(`(?m)(^| )#.*`)
	flagPattern       = regexp.MustCompile(`(?:^|[ \[(])--([a-z][\w-]*)`)
	subcommandPattern = regexp.MustCompile(`^[a-z][a-z-]*$`)
	// commandTablePattern captures the rows of a table whose first column has commands.
	commandTablePattern = regexp.MustCompile(`(?m)^\| Command \|.*\n((?:\|.*\n)+)`)
	firstCellPattern    = regexp.MustCompile(`(?m)^\| (.*?) \| `)
)

func findSubcommand(parent *cobra.Command, name string) *cobra.Command {
	for _, child := range parent.Commands() {
		if child.Name() == name {
			return child
		}
	}
	return nil
}

// checkArguments fails unless the command that arguments name, and each of their flags, exists.
// Words in upper case are placeholders.
func checkArguments(root *cobra.Command, arguments string) error {
	target, words := root, strings.Fields(arguments)
	for index := 0; index < len(words) && target.HasSubCommands(); index++ {
		word := words[index]
		if name, isFlag := strings.CutPrefix(word, "--"); isFlag {
			if flag := target.Flag(name); flag != nil && flag.NoOptDefVal == "" {
				index++ // The next word is the flag's value.
			}
			continue
		}
		if !subcommandPattern.MatchString(word) {
			break
		}
		child := findSubcommand(target, word)
		if child == nil {
			return fmt.Errorf("%s has no command %q", target.CommandPath(), word)
		}
		target = child
	}
	for _, match := range flagPattern.FindAllStringSubmatch(arguments, -1) {
		if match[1] != "help" && target.Flag(match[1]) == nil {
			return fmt.Errorf("%s has no flag --%s", target.CommandPath(), match[1])
		}
	}
	return nil
}

// listInvocations returns the arguments of each hopgate command in a page's shell blocks and inline
// code. Inline code may omit the program's name, and in the chaos actions' tables also "chaos".
func listInvocations(t *testing.T, root *cobra.Command, page string) (invocations []string) {
	script := strings.Join(readApplicationDocument(t, applicationRepository, page).scripts, "")
	script = quotedPattern.ReplaceAllString(commentPattern.ReplaceAllString(script, ""), "TEXT")
	for _, match := range invocationPattern.FindAllStringSubmatch(strings.ReplaceAll(script, "\\\n", " "), -1) {
		invocations = append(invocations, match[1])
	}
	prose := fencedBlockPattern.ReplaceAllString(testnet.ReadFile(t, applicationRepository, "docs", page), "")
	for _, match := range inlineCodePattern.FindAllStringSubmatch(prose, -1) {
		code := strings.Join(strings.Fields(match[1]), " ")
		switch first, rest, _ := strings.Cut(code, " "); {
		case first == "hopgate":
			invocations = append(invocations, rest)
		case page == "internals/testing.md" && findSubcommand(findSubcommand(root, "chaos"), first) != nil:
			invocations = append(invocations, "chaos "+code)
		case findSubcommand(root, first) != nil:
			invocations = append(invocations, code)
		}
	}
	if page == "reference/cli.md" {
		for _, table := range commandTablePattern.FindAllStringSubmatch(prose, -1) {
			for _, cell := range firstCellPattern.FindAllStringSubmatch(table[1], -1) {
				for _, match := range inlineCodePattern.FindAllStringSubmatch(cell[1], -1) {
					invocations = append(invocations, match[1])
				}
			}
		}
	}
	return invocations
}

// TestDocumentedCommandsExist covers every page, and so also the commands that no test can run.
func TestDocumentedCommandsExist(t *testing.T) {
	t.Parallel()
	root := cli.NewRoot(&command.Context{})
	for _, arguments := range []string{"bogus", "--dir x bogus", "link bogus A B", "up [--bogus N]", "bench merge --rate 1"} {
		if checkArguments(root, arguments) == nil {
			t.Errorf("checkArguments accepts %q", arguments)
		}
	}
	var checked []string
	for _, page := range listPages(t) {
		for _, arguments := range listInvocations(t, root, page) {
			checked = append(checked, strings.TrimSpace(arguments))
			if err := checkArguments(root, arguments); err != nil {
				t.Errorf("%s: %q: %v", page, arguments, err)
			}
		}
	}
	t.Logf("checked %d commands", len(checked))
	// These appear only in a block that does not run, and only in a table.
	for _, prefix := range []string{"up --dir /var/lib/hopgate", "certificate renew"} {
		if !slices.ContainsFunc(checked, func(arguments string) bool { return strings.HasPrefix(arguments, prefix) }) {
			t.Errorf("found no command that starts with %q", prefix)
		}
	}
}
