package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Recorder receives client records. audit.Auditor and Writer implement it.
type Recorder interface {
	RecordSend(*audit.Send)
	RecordObservation(audit.Observation)
}

// Replay passes every record of the network's histories to recorder. It skips the histories of
// other networks, and the incomplete last frame that a killed or running writer leaves.
func Replay(directory netdir.Directory, network ir.Hash, recorder Recorder) error {
	segments, err := listSegments(getDirectory(directory))
	if err != nil {
		return err
	}
	for _, segment := range segments {
		path := filepath.Join(getDirectory(directory), segment.Name())
		contents, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := replaySegment(contents, network, recorder); err != nil {
			return ir.Errorf(ir.CodeMalformed, "history %s: %v; delete the file to audit without it", path, err)
		}
	}
	return nil
}

func replaySegment(contents []byte, network ir.Hash, recorder Recorder) error {
	var header Header
	for offset := 0; offset+frameHeaderSize <= len(contents); {
		size := int(binary.LittleEndian.Uint32(contents[offset:]))
		checksum := binary.LittleEndian.Uint32(contents[offset+4:])
		body := contents[offset+frameHeaderSize:]
		if size <= maxFrameSize && size > len(body) {
			return nil
		}
		if size > maxFrameSize || crc32.Checksum(body[:size], checksumTable) != checksum {
			return fmt.Errorf("the frame at byte %d is corrupt", offset)
		}
		reader := wire.NewReader(body[:size])
		if offset == 0 {
			header = readHeader(reader)
		} else {
			header.replayRecords(reader, recorder)
		}
		if err := reader.Finish(); err != nil || header.Network != network {
			return err
		}
		offset += frameHeaderSize + size
	}
	return nil
}

func (h *Header) replayRecords(reader *wire.Reader, recorder Recorder) {
	for reader.Remaining() > 0 && reader.Err() == nil {
		switch kind := reader.Byte(); kind {
		case recordSend:
			if send := h.readSend(reader); reader.Err() == nil {
				recorder.RecordSend(&send)
			}
		case recordObservation:
			if observation := h.readObservation(reader); reader.Err() == nil {
				recorder.RecordObservation(observation)
			}
		default:
			reader.Fail("record kind %d", kind)
		}
	}
}
