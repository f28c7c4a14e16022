package topology_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
)

func TestSyntaxErrorsNameTheirLine(t *testing.T) {
	for text, expected := range map[string]string{
		"```yaml\nledgers: []\n```\n":                "line 1: found character that cannot start any token",
		"ledgers:\n  - name: A\n# Z\xfcrich\n\n\n":   "line 3: invalid leading UTF-8 octet",
		"ledgers:\n  - name: A\n# caf\xe9\n\n\n":     "line 3: invalid trailing UTF-8 octet",
		"ledgers:\n  - name: \x1b[32mA\nlinks: []\n": "line 2: control characters",
		"ledgers:\n  - *base\nlinks: []\n":           "line 2: unknown anchor",
	} {
		if _, err := topology.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q has the error %v, expected %q", text, err, expected)
		}
	}
}

func TestOneSiteHasOneSpelling(t *testing.T) {
	for _, site := range []string{"East", "east.", "\uff45ast"} {
		_, err := topology.ParseHosts([]byte("hosts:\n  - {name: a, site: east}\n  - {name: b, site: " + site + "}\n"))
		if err == nil || !strings.Contains(err.Error(), `line 3: host "b": site`) {
			t.Errorf("the site %q has the error %v", site, err)
		}
	}
}

func TestOneRunReportsEveryError(t *testing.T) {
	for text, expected := range map[string][]string{
		"ledgers:\n  - {name: [a], replicas: four}\n  - 7\nlinks: none\n\"\\e[2Jkey\": 1.5\n": {
			"line 2: the value is a list, expected text",
			"line 2: the value is `four`, expected a whole number",
			"line 3: the value is `7`, expected a mapping",
			"line 4: the value is `none`, expected a list",
			`line 5: unknown key "\x1b[2Jkey"`,
			"line 5: 1.5 is not a whole number",
		},
		"ledgers:\n  - {name: a, replicas: 3}\n  - {name: b, replicas: 9}\nlinks:\n" +
			"  - {between: [a, b], protocol: committee}\n  - {between: [a, c], protocol: committee}\n": {
			`line 2: ledger "a": replicas is 3, expected 4 to 7`,
			`line 3: ledger "b": replicas is 9, expected 4 to 7`,
			`line 6: link ["a" "c"]: unknown ledger "c"`,
		},
	} {
		parsed, err := topology.Parse([]byte(text))
		if err == nil {
			_, err = topology.Build(parsed, newOptions(1))
		}
		if err == nil || !slices.Equal(strings.Split(err.Error(), "\n  ")[1:], expected) {
			t.Errorf("%q has the error %v, expected %q", text, err, expected)
		}
	}
}

func TestOversizedTopologiesAreRefused(t *testing.T) {
	for expected, text := range map[string]string{
		"the list has 20000 items":      "ledgers:\n" + strings.Repeat("- a\n", 20_000),
		"the mapping has 20000 keys":    strings.Repeat("a: 1\n", 20_000),
		"the topology has 2001 ledgers": "ledgers:\n" + strings.Repeat("- {name: a}\n", 2001),
		"keys and values":               strings.Repeat("- ["+strings.Repeat("a,", 999)+"a]\n", 300),
	} {
		parsed, err := topology.Parse([]byte(text))
		if err == nil {
			_, err = topology.Build(parsed, newOptions(1))
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %.200v, expected %q", err, expected)
		}
	}
}

func TestValueIsReadAsMeantOrRefused(t *testing.T) {
	const application = "applications:\n  - name: inbox\n    "
	for text, expected := range map[string]string{
		"links: [{challenge_window_ms: 600.000}]":     "line 1: challenge_window_ms is 600.000, which is ambiguous; write 600000 or 600",
		"ledgers: [{finality_delay_ms: 0400}]":        "line 1: finality_delay_ms is 0400, which YAML can read as octal; write 400",
		"ledgers: [{limits: {early_bytes: 0_10}}]":    "line 1: early_bytes is 0_10",
		"signers: {attestor: {threshold: 010}}":       "line 1: threshold is 010",
		"ledgers: [{name: &n 010, replicas: *n}]":     "line 1: replicas is 010",
		`ledgers: [{finality_delay_ms: "400"}]`:       "line 1: the value is the text `400`, expected a whole number without quotes",
		application + "allowed_senders: []":           "line 3: allowed_senders is empty",
		application + "allowed_sources:\n    # - a\n": "line 3: allowed_sources is empty",
		application + "allowed_senders: !x []":        "line 3: allowed_senders is empty",
		"links: [{challenge_window_ms: 1_000.000}]":   "which is ambiguous",
		application + "policy: {protocols: []}":       "line 3: protocols is empty",
		"ledgers: []\n---\nlinks: []\n":               "data after its first document",
	} {
		if _, err := topology.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q has the error %v, expected %q", text, err, expected)
		}
	}
	parsed, err := topology.Parse([]byte("---\nledgers: [{finality_delay_ms: 60000.0, rate_limit: 0}]\n---\n# end\n"))
	if err != nil || parsed.Ledgers[0].FinalityDelay != 60000 {
		t.Errorf("got %+v, %v, expected a finality delay of 60000 ms", parsed, err)
	}
	if hosts, err := topology.ParseHosts([]byte("hosts: [{name: a, site: 01}]")); err != nil || hosts[0].Site != "01" {
		t.Errorf("got %+v, %v, expected the site 01", hosts, err)
	}
}
