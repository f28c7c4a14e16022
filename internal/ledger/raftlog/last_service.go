package raftlog

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A leader that waits for its witnesses closes blocks too, and the log that tells them from service blocks is compacted
// or replaced by a snapshot. So the state records its last service block.

const (
	// LastServiceKey is outside the machine's keys. Earlier releases store and transfer the pair without updating it.
	LastServiceKey     = "\xffservice"
	lastServiceVersion = 1
)

// LastService is the last service block of a state, with the position of its entry. It is zero if that is unknown.
type LastService struct {
	Position
	Height uint64
	Time   ir.Time
}

// IsKnownBefore reports whether the state is known to have no service block at or after position.
func (s LastService) IsKnownBefore(position Position) bool {
	return s.Index > 0 && s.IsBefore(position)
}

// Encode returns the value of LastServiceKey in the state at applied.
func (s LastService) Encode(applied *Applied) []byte {
	data := s.Append(wire.AppendUint([]byte{lastServiceVersion}, applied.Height))
	return wire.AppendUint(wire.AppendUint(data, s.Height), s.Time)
}

// DecodeLastService returns zero if data is missing, has another format, or is of an earlier state than applied.
func DecodeLastService(data []byte, applied *Applied) LastService {
	reader := wire.NewReader(data)
	reader.Version(lastServiceVersion)
	height, service := reader.Uint(), LastService{Position: ReadPosition(reader), Height: reader.Uint(), Time: ir.ReadTime(reader)}
	if reader.Finish() != nil || height != applied.Height {
		return LastService{}
	}
	return service
}
