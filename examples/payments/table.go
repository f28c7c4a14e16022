package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/app"
)

// table stands in for a database table whose primary key is a row's index. Each row is a JSON file.
type table[Row any] struct{ directory string }

func openTable[Row any](store, name string) table[Row] { return table[Row]{filepath.Join(store, name)} }

func (t table[Row]) getPath(index int) string {
	return filepath.Join(t.directory, fmt.Sprintf("%08d.json", index))
}

func (t table[Row]) readRow(index int) (row Row, err error) {
	encoded, err := os.ReadFile(t.getPath(index))
	if err != nil {
		return row, err
	}
	return app.DecodeJSON[Row](encoded)
}

// readLast returns the zero Row for an empty table.
func (t table[Row]) readLast() (rowCount int, last Row, err error) {
	files, err := os.ReadDir(t.directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil && len(files) > 0 {
		last, err = t.readRow(len(files) - 1)
	}
	return len(files), last, err
}

// insertRow is atomic and durable. It fails with fs.ErrExist if the table has a row at index.
func (t table[Row]) insertRow(index int, row Row) error {
	if err := os.MkdirAll(t.directory, 0o755); err != nil {
		return err
	}
	store := filepath.Dir(t.directory)
	file, err := os.CreateTemp(store, ".row-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(app.EncodeJSON(row))
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(os.Link(file.Name(), t.getPath(index)), syncDirectory(t.directory), syncDirectory(store))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}
