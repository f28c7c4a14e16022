package timeutil

import (
	"fmt"
	"strings"
	"time"
)

// ParseTime reads a duration before now, an RFC 3339 time, or a date with an optional time in the time zone of now. An
// empty text is the zero time. The error's text follows the name of a parameter.
func ParseTime(text string, now time.Time) (time.Time, error) {
	if text = strings.TrimSpace(text); text == "" {
		return time.Time{}, nil
	}
	if duration, err := time.ParseDuration(text); err == nil && duration >= 0 {
		return now.Add(-duration), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location()); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("is %.40q, expected a duration before now such as 36h, a date such as 2027-01-31, "+
		"or a time such as 2027-01-31T08:00 or 2027-01-31T08:00:00+01:00", text)
}
