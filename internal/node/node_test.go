package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/netdir"
)

func TestLogFileIsBoundedAndKeepsTheNewestLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "logs", "a.log")
	for line := range 100 {
		log, err := openLogFile(path, 64)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(log, "line %02d\n", line)
		log.Close()
	}
	previous, _ := os.ReadFile(path + ".1")
	current, _ := os.ReadFile(path)
	if len(previous) != 64 || !strings.HasSuffix(string(previous), "line 95\n") || string(current) != "line 96\nline 97\nline 98\nline 99\n" {
		t.Errorf("the files hold %q and %q", previous, current)
	}
}

type fixedClock struct{ actor.Environment }

func (fixedClock) Now() time.Time { return time.Unix(100, 0) }

func TestFaultFiles(t *testing.T) {
	n := &node{Config: Config{Directory: netdir.Directory(t.TempDir()), Name: "a"}, logger: slog.New(slog.DiscardHandler)}
	if err := n.Directory.EnableFaultHooks(); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		clock, blocked  string
		expectedSeconds int64
		expectedInbound []string
	}{
		{"-5s\n", `{"inbound":["b"]}`, 95, []string{"b"}},
		{"soon", `{"inbound":["b"],"outbound":7}`, 100, nil},
	} {
		for path, contents := range map[string]string{n.Directory.GetClockPath("a"): test.clock, n.Directory.GetBlockedPath("a"): test.blocked} {
			if err := atomicfile.Write(path, []byte(contents), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		blocked := n.loadFaults()
		if now := (offsetEnvironment{fixedClock{}, &n.clockOffset}).Now(); now.Unix() != test.expectedSeconds || !slices.Equal(blocked.Inbound, test.expectedInbound) {
			t.Errorf("%+v gives the time %d and %+v", test, now.Unix(), blocked)
		}
	}
}
