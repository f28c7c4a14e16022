package messagecmd

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
)

// cursorOutput is the output of a command that stores a cursor. The cursor may pass a line once writeLines and a later
// sync have returned nil: the line is then on disk, or its reader has read it.
type cursorOutput struct {
	writer io.Writer
	// file is writer, with the type fileType, or nil.
	file     *os.File
	fileType fs.FileMode
}

func openCursorOutput(writer io.Writer) (*cursorOutput, error) {
	file, isFile := writer.(*os.File)
	if !isFile {
		return &cursorOutput{writer: writer, fileType: fs.ModeIrregular}, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &cursorOutput{writer: writer, file: file, fileType: info.Mode().Type()}, nil
}

// writeLines writes whole lines. To a pipe or socket it writes the last one only when the others are read. A reader
// with a buffer asks for more only when it has processed that, so at most this one line is read and not processed.
func (o *cursorOutput) writeLines(ctx context.Context, lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	if o.fileType.IsRegular() {
		return writeToFile(o.file, lines)
	}
	if o.fileType != fs.ModeNamedPipe && o.fileType != fs.ModeSocket {
		_, err := o.writer.Write(lines)
		return err
	}
	lastStart := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
	if lastStart > 0 {
		if err := writeToReader(ctx, o.file, o.fileType, lines[:lastStart]); err != nil {
			return err
		}
	}
	return writeToReader(ctx, o.file, o.fileType, lines[lastStart:])
}

func (o *cursorOutput) sync() error {
	if !o.fileType.IsRegular() {
		return nil
	}
	return o.file.Sync()
}
