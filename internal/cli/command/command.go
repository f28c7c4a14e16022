// Package command is what all commands share: global flags, output and usage errors.
package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// Context is the environment of a command. Directory, Client and JSON are set once the flags are
// parsed, so read them inside RunE. Cancellation (SIGINT, SIGTERM) comes from cobra's Context.
type Context struct {
	// Directory is the value of --dir.
	Directory netdir.Directory
	// Client is the value of --client: the name of the client whose keys to use.
	Client string
	// JSON is the value of --json.
	JSON           bool
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Applications are the applications of this binary.
	Applications []app.Application
}

// ErrReported makes a command exit with status 1 and no further message.
var ErrReported = errors.New("failure already reported")

// UsageError makes a command exit with status 2. Errors from cobra's own checks of flags and
// arguments do so too.
type UsageError struct{ Message string }

// Error implements error.
func (e *UsageError) Error() string { return e.Message }

// UsageErrorf returns a UsageError with a formatted message.
func UsageErrorf(format string, arguments ...any) error {
	return &UsageError{fmt.Sprintf(format, arguments...)}
}

// PrintJSON writes value to Stdout as one line of JSON.
func (c *Context) PrintJSON(value any) error { return json.NewEncoder(c.Stdout).Encode(value) }

// Print writes value as JSON with --json, and otherwise the formatted text and a newline.
func (c *Context) Print(value any, format string, arguments ...any) error {
	if c.JSON {
		return c.PrintJSON(value)
	}
	_, err := fmt.Fprintf(c.Stdout, format+"\n", arguments...)
	return err
}

// Logf writes a line to Stderr.
func (c *Context) Logf(format string, arguments ...any) {
	fmt.Fprintf(c.Stderr, format+"\n", arguments...)
}

// ShowProgress replaces the current line of Stderr if it is a terminal. An empty format clears it.
func (c *Context) ShowProgress(format string, arguments ...any) {
	if file, ok := c.Stderr.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			fmt.Fprintf(file, "\r\x1b[K"+format, arguments...)
		}
	}
}

// PrintList writes one JSON object per item with --json, and otherwise an aligned table with
// header. Cells are escaped with EscapeText.
func PrintList[T any](c *Context, items []T, header []string, getCells func(T) []any) error {
	if c.JSON {
		for _, item := range items {
			if err := c.PrintJSON(item); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(c.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, item := range items {
		var cells []string
		for _, cell := range getCells(item) {
			cells = append(cells, EscapeText(fmt.Sprint(cell)))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// EscapeText returns text unchanged if it is printable, and otherwise as a quoted Go string, so
// that it cannot control a terminal.
func EscapeText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

// OpenInput opens the file at path, or Stdin for "-".
func (c *Context) OpenInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(c.Stdin), nil
	}
	return os.Open(path)
}

// ReadInput returns the contents of OpenInput(path), and refuses more than maxSize bytes without reading them.
func (c *Context) ReadInput(path string, maxSize int) ([]byte, error) {
	input, err := c.OpenInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	contents, err := io.ReadAll(io.LimitReader(input, int64(maxSize)+1))
	if len(contents) > maxSize {
		return nil, ir.Errorf(ir.CodeTooLarge, "%s has more than %d bytes, which is the limit", path, maxSize)
	}
	return contents, err
}
