package persist

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// CheckStored stops the replica if data that the gateway itself wrote cannot be coded.
func CheckStored(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: fmt.Errorf("gateway state: %w", err)})
	}
}

// EncodeFields returns a value that holds fields.
func EncodeFields(fields ...uint64) []byte {
	return AppendFields(make([]byte, 0, 6*len(fields)), fields...)
}

// AppendFields appends what EncodeFields returns.
func AppendFields(value []byte, fields ...uint64) []byte {
	for _, field := range fields {
		value = wire.AppendUint(value, field)
	}
	return value
}

// DecodeFields sets fields from a value of EncodeFields. It returns false, and sets none, for nil.
func DecodeFields(value []byte, fields ...*uint64) bool {
	if value == nil {
		return false
	}
	reader := wire.NewReader(value)
	for _, field := range fields {
		*field = reader.Uint()
	}
	CheckStored(reader.Finish())
	return true
}

// DecodeCheckpoint decodes a checkpoint that the gateway has stored.
func DecodeCheckpoint(encoded []byte) ir.Checkpoint {
	statement, err := ir.DecodeStatement(encoded)
	CheckStored(err)
	return statement.(ir.Checkpoint)
}
