package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

var testHeader = Header{Network: ir.Hash{1}, Sender: "admin", Producer: 7, Start: 1000}

// recordList holds audit.Send and audit.Observation values.
type recordList []any

func (l *recordList) RecordSend(send *audit.Send)           { *l = append(*l, *send) }
func (l *recordList) RecordObservation(o audit.Observation) { *l = append(*l, o) }

func writeHistory(t *testing.T, messageCount uint64, limit int64) (directory netdir.Directory, written recordList) {
	directory = netdir.Directory(t.TempDir())
	writer, err := Create(directory, testHeader, limit)
	if err != nil {
		t.Fatal(err)
	}
	for order := range messageCount {
		id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: order + 1}
		for _, recorder := range []Recorder{writer, &written} {
			recorder.RecordSend(&audit.Send{
				ID: id, Result: audit.SendSaved, ReportedAt: ir.Time(order), Producer: 7, Order: order, Sender: "admin", Channel: "orders",
				Ordered: order%2 == 0, Timeout: ir.Hour, PayloadSize: 128, Payload: event.Fingerprint{byte(order)}, Ambiguous: order%3 == 0,
			})
			recorder.RecordObservation(audit.Observation{ID: id, Verdict: ir.VerdictExpired, ObservedAt: 5000})
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return directory, written
}

func TestLimitKeepsTheNewestRecords(t *testing.T) {
	const limit = 2 << 20
	directory, written := writeHistory(t, 100_000, limit)
	var replayed recordList
	if err := Replay(directory, testHeader.Network, &replayed); err != nil {
		t.Fatal(err)
	}
	if len(replayed) < 20_000 || !slices.Equal(replayed, written[len(written)-len(replayed):]) {
		t.Errorf("the %d replayed records are not a long suffix of those written", len(replayed))
	}
	segments, _ := listSegments(getDirectory(directory))
	var size int64
	for _, segment := range segments {
		info, _ := segment.Info()
		size += info.Size()
	}
	if size > limit {
		t.Errorf("the segments have %d bytes, and the limit is %d", size, limit)
	}
}

func TestReplayOfDamagedAndForeignSegments(t *testing.T) {
	directory, written := writeHistory(t, 3000, DefaultLimit)
	var replayed recordList
	if err := Replay(directory, ir.Hash{2}, &replayed); err != nil || len(replayed) > 0 {
		t.Errorf("another network got %d records and the error %v", len(replayed), err)
	}
	paths, _ := filepath.Glob(filepath.Join(getDirectory(directory), "*"))
	contents, _ := os.ReadFile(paths[0])
	replayContents := func(contents []byte) error {
		if err := os.WriteFile(paths[0], contents, 0o600); err != nil {
			t.Fatal(err)
		}
		return Replay(directory, testHeader.Network, &replayed)
	}
	if err := replayContents(contents[:len(contents)-1]); err != nil || len(replayed) == 0 || !slices.Equal(replayed, written[:len(replayed)]) {
		t.Errorf("a truncated segment gave %d records and the error %v, expected a prefix", len(replayed), err)
	}
	contents[200]++
	if err := replayContents(contents); ir.GetCode(err) != ir.CodeMalformed {
		t.Errorf("a corrupt segment gave the error %v", err)
	}
}
