package timeutil_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
)

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 31, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{
		"90m": "2027-01-31T09:30:00Z", " 2027-01-30 ": "2027-01-29T23:00:00Z", "2027-01-30 08:15": "2027-01-30T07:15:00Z",
		"2027-01-30T08:15:01.5": "2027-01-30T07:15:01.5Z", "2027-01-30T08:15:01Z": "2027-01-30T08:15:01Z",
		"-1h": "", "1d": "", "2027-02-30": "", "30/01/2027": "",
	} {
		parsed, err := timeutil.ParseTime(text, now)
		if actual := parsed.UTC().Format(time.RFC3339Nano); (err != nil) != (expected == "") || err == nil && actual != expected {
			t.Errorf("ParseTime(%q) returned %s and %v, expected %q", text, actual, err, expected)
		}
	}
}
