package messagecmd

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/cli/command"
)

// tableLength is the number of items after which a list is printed, so that memory stays bounded.
const tableLength = 1000

// listPrinter prints a list of any length with command.PrintList.
type listPrinter[T any] struct {
	context    *command.Context
	header     []string
	getCells   func(T) []any
	items      []T
	hasPrinted bool
}

func newListPrinter[T any](c *command.Context, header []string, getCells func(T) []any) *listPrinter[T] {
	return &listPrinter[T]{context: c, header: header, getCells: getCells}
}

func (l *listPrinter[T]) add(item T) error {
	l.items = append(l.items, item)
	if len(l.items) < tableLength {
		return nil
	}
	return l.flush()
}

func (l *listPrinter[T]) flush() error {
	items := l.items
	l.items, l.hasPrinted = l.items[:0], true
	return command.PrintList(l.context, items, l.header, l.getCells)
}

// finish prints the remaining items, and returns listErr, the result of the listing, if it is set.
func (l *listPrinter[T]) finish(listErr error) error {
	if len(l.items) == 0 && (l.hasPrinted || listErr != nil) {
		return listErr
	}
	return cmp.Or(listErr, l.flush())
}
