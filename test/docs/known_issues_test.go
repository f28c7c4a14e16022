package docs_test

import (
	"regexp"
	"strings"
	"testing"
)

func TestReadmeListsExactlyTheKnownIssuesThatHaveATest(t *testing.T) {
	readme, tested := readFile(t, repository, "README.md"), map[string]bool{}
	for _, name := range listFiles(t, ".", ".go") {
		for _, match := range regexp.MustCompile(`(?m)^func TestKnownIssue(\w+)`).FindAllStringSubmatch(readFile(t, repository, name), -1) {
			if tested[match[1]] = true; !strings.Contains(readme, "`"+match[1]+"`") {
				t.Errorf("%s has TestKnownIssue%s, which README.md does not list", name, match[1])
			}
		}
	}
	for _, match := range regexp.MustCompile("`((?:[A-Z][a-z0-9]*){4,})`").FindAllStringSubmatch(readme, -1) {
		if !tested[match[1]] {
			t.Errorf("README.md lists %s, and there is no TestKnownIssue%[1]s", match[1])
		}
	}
}
