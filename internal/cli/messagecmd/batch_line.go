package messagecmd

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
)

// maxLineSize holds the largest payload with every byte escaped.
const maxLineSize = 8 << 20

// batchLine is one line of a batch file.
type batchLine struct {
	Source        string        `json:"source"`
	Destination   string        `json:"destination"`
	Payload       *string       `json:"payload,omitzero"`
	PayloadBase64 []byte        `json:"payload_base64,omitzero"`
	Application   *string       `json:"app,omitzero"`
	Channel       string        `json:"channel,omitzero"`
	Ordered       bool          `json:"ordered,omitzero"`
	Path          ledgerList    `json:"path,omitzero"`
	Timeout       *milliseconds `json:"timeout_ms,omitzero"`
	Policy        struct {
		Protocols       []string `json:"protocols,omitzero"`
		MinThreshold    uint8    `json:"min_threshold,omitzero"`
		MaxHops         uint8    `json:"max_hops,omitzero"`
		ExcludedLedgers []string `json:"excluded_ledgers,omitzero"`
	} `json:"policy,omitzero"`
	IdempotencyKey *string   `json:"idempotency_key,omitzero"`
	KeyCreatedAt   time.Time `json:"key_created_at,omitzero"`
	// Sender is the only client that may send the line, unless it is empty. Each client has its own idempotency keys.
	Sender string `json:"sender,omitzero"`
}

// newBatchLine returns the line for which parseLine returns source and message.
func newBatchLine(source string, message client.Message) batchLine {
	line := batchLine{
		Source: source, Destination: message.Destination, Application: omitZero(message.Application),
		PayloadBase64: append([]byte{}, message.Payload...), // An empty payload needs its key too.
		Channel:       message.Channel, Ordered: message.Ordered,
		Path: message.Path, Timeout: omitZero(milliseconds(message.Timeout.Milliseconds())),
		IdempotencyKey: omitZero(message.IdempotencyKey), KeyCreatedAt: message.KeyCreatedAt,
	}
	line.Policy.Protocols, line.Policy.ExcludedLedgers = message.Policy.Protocols, message.Policy.ExcludedLedgers
	line.Policy.MinThreshold, line.Policy.MaxHops = message.Policy.MinThreshold, message.Policy.MaxHops
	return line
}

// omitZero returns nil for the zero value.
func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}

// getOrZero is the inverse of omitZero.
func getOrZero[T any](value *T) T { return *cmp.Or(value, new(T)) }

// milliseconds is a whole number, which may end in ".0" as in the export of a table with missing values.
type milliseconds int64

// UnmarshalJSON implements json.Unmarshaler.
func (m *milliseconds) UnmarshalJSON(encoded []byte) error {
	return json.Unmarshal(bytes.TrimSuffix(encoded, []byte(".0")), (*int64)(m))
}

// ledgerList is an array of names, or one string as in --path.
type ledgerList []string

// UnmarshalJSON implements json.Unmarshaler.
func (l *ledgerList) UnmarshalJSON(encoded []byte) error {
	var text string
	if json.Unmarshal(encoded, &text) == nil {
		*l = splitList(text)
	} else if err := json.Unmarshal(encoded, (*[]string)(l)); err != nil {
		return err
	}
	if len(*l) == 0 && string(encoded) != "null" {
		return errors.New(`the value of "path" is empty`)
	}
	return nil
}

// readLine appends the next line to buffer. Of a line over maxLineSize it keeps only enough to
// exceed that size.
func readLine(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	for {
		part, err := reader.ReadSlice('\n')
		if len(buffer) <= maxLineSize {
			buffer = append(buffer, part...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return buffer, err
		}
	}
}

// parseLine returns the source ledger and the message that a line describes for the client called sender.
func parseLine(text []byte, sender string) (string, client.Message, error) {
	var line batchLine
	if err := cmp.Or(line.decode(text), line.checkValues()); err != nil {
		return "", client.Message{}, ir.AsError(err, ir.CodeInvalidArgument)
	}
	if line.Sender != "" && line.Sender != sender {
		return "", client.Message{}, ir.Errorf(ir.CodeInvalidArgument,
			"the line's sender is %q, and this client is %q; select it with --client", line.Sender, sender)
	}
	return line.Source, line.buildMessage(), nil
}

func (l *batchLine) buildMessage() client.Message {
	message := client.Message{
		Destination: l.Destination, Application: getOrZero(l.Application), Channel: l.Channel, Ordered: l.Ordered,
		Timeout: ir.Duration(getOrZero(l.Timeout)).Std(), Path: l.Path, Policy: client.Policy(l.Policy), Payload: l.PayloadBase64,
		IdempotencyKey: getOrZero(l.IdempotencyKey), KeyCreatedAt: l.KeyCreatedAt,
	}
	if l.Payload != nil {
		message.Payload = []byte(*l.Payload)
	}
	return message
}

// decode fails unless l then has all that text says, unaltered.
func (l *batchLine) decode(text []byte) error {
	if len(text) > maxLineSize {
		return ir.Errorf(ir.CodeTooLarge, "the line has more than %d bytes", maxLineSize)
	}
	if !utf8.Valid(text) {
		return errors.New("the line is not UTF-8; save the file as UTF-8, and use payload_base64 for binary data")
	}
	err := jsontree.DecodeKnownFields(text, l)
	if described := jsontree.DescribeTypeError(err); described != nil {
		return described
	}
	switch {
	case errors.Is(err, jsontree.ErrTrailingData):
		return errors.New("there is more after the JSON object; put each message on its own line, ended by LF or CRLF")
	case err != nil:
		return fmt.Errorf("%s; expected one JSON object with source, destination, payload and optionally app, "+
			"channel, ordered, path, timeout_ms, policy, idempotency_key, key_created_at, sender",
			strings.TrimPrefix(err.Error(), "json: "))
	case l.Application != nil && *l.Application == "":
		return errors.New(`the value of "app" is empty; give one, or omit the key`)
	}
	return cmp.Or(jsontree.CheckSurrogates(text), jsontree.CheckRepeatedKeys(text), jsontree.CheckNulls(text))
}

func (l *batchLine) checkValues() error {
	switch {
	case l.Source == "" || l.Destination == "":
		return errors.New(`the keys "source" and "destination" are required`)
	case (l.Payload == nil) == (l.PayloadBase64 == nil):
		return errors.New(`exactly one of the keys "payload" and "payload_base64" is required`)
	case l.Timeout != nil && (*l.Timeout <= 0 || ir.Duration(*l.Timeout) > ir.MaxTimeout):
		return fmt.Errorf("timeout_ms is %d, expected 1 to %d", *l.Timeout, ir.MaxTimeout)
	case l.IdempotencyKey != nil && *l.IdempotencyKey == "":
		return errors.New(`the value of "idempotency_key" is empty; give one, or omit the key`)
	}
	return nil
}
