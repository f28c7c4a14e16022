package protocol_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func TestCheckRegistry(t *testing.T) {
	for _, test := range []struct {
		expected string
		change   func(links []registry.Link)
	}{
		{"", func([]registry.Link) {}},
		{`no protocol "zk"`, func(links []registry.Link) { links[0].Protocol = "zk" }},
		{"challenge_window_ms 5", func(links []registry.Link) { links[0].ChallengeWindow = 5 }},
		{"challenge_window_ms 0", func(links []registry.Link) { links[2].ChallengeWindow = 0 }},
		{"protocol's roles", func(links []registry.Link) { delete(links[2].KeySets[1], "watcher") }},
		{"protocol's roles", func(links []registry.Link) { links[1].KeySets = links[0].KeySets }},
		{"protocol's roles", func(links []registry.Link) { links[0].KeySets[0] = map[string]string{"watcher": "c-watcher"} }},
	} {
		n := forgetest.New(t)
		test.change(n.Manifest.Links)
		current, err := registry.New(n.Manifest)
		n.Check(err)
		refusal := standard.NewSet().CheckRegistry(current)
		if (refusal == nil) != (test.expected == "") || refusal != nil && !strings.Contains(refusal.Detail, test.expected) {
			t.Errorf("got %v, expected %q", refusal, test.expected)
		}
	}
}
