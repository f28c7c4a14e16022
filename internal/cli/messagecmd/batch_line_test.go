package messagecmd

import (
	"bufio"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
)

func TestParseLine(t *testing.T) {
	source, message, err := parseLine([]byte(`{"source":"A","destination":"B",`+
		`"payload_base64":"/w==","app":"x","channel":"c","ordered":true,`+
		`"path":"A, B","timeout_ms":1500.0,"policy":{"max_hops":2}}`+"\r\n"), "admin")
	expected := client.Message{
		Destination: "B", Application: "x", Channel: "c", Ordered: true, Path: []string{"A", "B"},
		Timeout: 1500 * time.Millisecond, Policy: client.Policy{MaxHops: 2}, Payload: []byte{0xff},
	}
	if err != nil || source != "A" || !reflect.DeepEqual(message, expected) {
		t.Errorf("got %q, %+v, %v", source, message, err)
	}
	const prefix = `{"source":"A","destination":"B"`
	for line, cause := range map[string]string{
		prefix + `}`:                                                   "payload",
		prefix + `,"payload":7}`:                                       `key "payload" has a JSON number`,
		prefix + `,"payload":"","path":7}`:                             "path",
		prefix + `,"payload":"","policy":{"x":1}}`:                     `unknown field "x"`,
		prefix + `,"payload":"","timeout_ms":-1}`:                      "timeout_ms",
		prefix + `,"payload":"","timeout_ms":600.000}`:                 "timeout_ms",
		prefix + `,"payload":""} {}`:                                   "own line",
		prefix + ",\"payload\":\"\xe9\"}":                              "UTF-8",
		prefix:                                                         "one JSON object",
		prefix + `,"payload":"","sender":"shop"}`:                      "--client",
		prefix + `,"payload":"a \ud83d"}`:                              `\ud83d is a surrogate without its pair`,
		prefix + `,"payload":"\udce9\ud83d"}`:                          `\udce9 is a surrogate`,
		prefix + `,"payload":"a","Payload":"b"}`:                       `key "Payload" is repeated`,
		prefix + `,"payload":"","policy":{"max_hops":1,"max_hops":2}}`: `key "max_hops" is repeated`,
		prefix + `,"payload":"","idempotency_key":""}`:                 `"idempotency_key" is empty`,
		prefix + `,"payload":"","app":""}`:                             `"app" is empty`,
		prefix + `,"payload":"","path":""}`:                            `"path" is empty`,
		prefix + `,"payload":"","timeout_ms":0}`:                       "timeout_ms",
		prefix + `,"payload":"","idempotency_key":null}`:               `null after "idempotency_key"`,
		prefix + `,"payload":"","policy":{"max_hops":null}}`:           `null after "max_hops"`,
		prefix + `,"payload":"","path":[]}`:                            `"path" is empty`,
		`[]`:                                                           "one JSON object",
		`{"payload":""}`:                                               "source",
	} {
		if _, _, err := parseLine([]byte(line), "admin"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("line %q has the error %v, expected one with %q", line, err, cause)
		}
	}
}

func TestParseLineKeepsEscapesThatResembleBadInput(t *testing.T) {
	line := `{"payload":"null \ud83d\ude00 \\ud83d \ufffd \",\"source\":{","source":"A","policy":{},"destination":"B"}`
	const expected = "null \U0001F600 \\ud83d \ufffd \",\"source\":{"
	if _, message, err := parseLine([]byte(line), "admin"); err != nil || string(message.Payload) != expected {
		t.Errorf("the payload is %q with the error %v, expected %q", message.Payload, err, expected)
	}
}

func TestOversizedLineIsSkippedInBoundedMemory(t *testing.T) {
	reader := bufio.NewReader(strings.NewReader(strings.Repeat("x", 3*maxLineSize) + "\nnext\n"))
	line, _ := readLine(reader, nil)
	if _, _, err := parseLine(line, "admin"); len(line) > maxLineSize+reader.Size() || err == nil ||
		!strings.Contains(err.Error(), "too_large") {
		t.Errorf("the line has %d bytes and the error %v", len(line), err)
	}
	if line, err := readLine(reader, nil); string(line) != "next\n" || err != nil {
		t.Errorf("the next line is %.20q with the error %v", line, err)
	}
}

func TestBatchOfAJSONArraySendsNothing(t *testing.T) {
	const line = `{"source":"A","destination":"B","payload":""}`
	b := &batch{pending: make(chan *pendingLine, 8)}
	err := b.sendLines(t.Context(), bufio.NewReader(strings.NewReader("\n[\n"+line+",\n"+line+"\n]\n")))
	if err == nil || !strings.Contains(err.Error(), "JSON array") || len(b.pending) > 0 {
		t.Errorf("got %v and %d lines, expected an error that names the array, and none", err, len(b.pending))
	}
}
