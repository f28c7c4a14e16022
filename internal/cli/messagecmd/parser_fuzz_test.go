package messagecmd

import (
	"testing"
)

func FuzzParseBatchLine(f *testing.F) {
	f.Add([]byte(`{"source":"a","destination":"b","payload":"x",` +
		`"path":["a","b"],"timeout_ms":9,"policy":{"max_hops":2}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		source, message, err := parseLine(text, "admin")
		if err == nil && (source == "" || message.Destination == "" || message.Timeout < 0) {
			t.Errorf("the message %+v from %q is accepted", message, source)
		}
	})
}
