package topology_test

import (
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
