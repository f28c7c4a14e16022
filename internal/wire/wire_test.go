package wire_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
)

type record struct {
	number uint64
	flag   bool
	name   string
	blob   []byte
}

func (r record) encode() []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBool(wire.AppendUint([]byte{1}, r.number), r.flag), r.name), r.blob)
}

func decodeRecord(encoded []byte) (record, error) {
	reader := wire.NewReader(encoded)
	reader.Version(1)
	decoded := record{reader.Uint(), reader.Bool(), reader.String(8), reader.Blob()}
	return decoded, reader.Finish()
}

func TestRoundTripAndTruncation(t *testing.T) {
	for _, number := range []uint64{0, 127, 128, 1 << 32, math.MaxUint64} {
		original := record{number, number%2 == 0, "name", bytes.Repeat([]byte{9}, 200)}
		encoded := original.encode()
		decoded, err := decodeRecord(encoded)
		if err != nil || decoded.number != number || decoded.flag != original.flag || decoded.name != original.name || !bytes.Equal(decoded.blob, original.blob) {
			t.Errorf("decoded %+v (%v), expected %+v", decoded, err, original)
		}
		for size := range encoded {
			if _, err := decodeRecord(encoded[:size]); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("prefix of %d bytes: got %v", size, err)
			}
		}
	}
}

func TestReaderRefusesMalformedInput(t *testing.T) {
	for name, refused := range map[string]struct {
		encoded []byte
		read    func(*wire.Reader)
	}{
		"non-minimal varint":  {[]byte{0x81, 0}, func(r *wire.Reader) { r.Uint() }},
		"overflowing varint":  {append(bytes.Repeat([]byte{0xff}, 9), 2), func(r *wire.Reader) { r.Uint() }},
		"33-bit integer":      {wire.AppendUint(nil, uint64(1)<<32), func(r *wire.Reader) { r.Uint32() }},
		"boolean 2":           {[]byte{2}, func(r *wire.Reader) { r.Bool() }},
		"other version":       {[]byte{2}, func(r *wire.Reader) { r.Version(1) }},
		"string above limit":  {wire.AppendBytes(nil, "abc"), func(r *wire.Reader) { r.String(2) }},
		"count above input":   {[]byte{2, 0, 0, 0, 0}, func(r *wire.Reader) { r.Count(4); r.Rest() }},
		"short hash":          {make([]byte, 31), func(r *wire.Reader) { r.Hash() }},
		"trailing byte":       {[]byte{0, 0}, func(r *wire.Reader) { r.Byte() }},
		"length above MaxInt": {wire.AppendUint(nil, uint64(math.MaxUint64)), func(r *wire.Reader) { r.Blob() }},
	} {
		reader := wire.NewReader(refused.encoded)
		refused.read(reader)
		if err := reader.Finish(); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestFirstErrorIsKept(t *testing.T) {
	reader := wire.NewReader([]byte{2, 1, 1})
	reader.Bool()
	first := reader.Err()
	if first == nil || reader.Uint() != 0 || reader.Bool() || !errors.Is(reader.Finish(), first) {
		t.Errorf("first error %v, final error %v", first, reader.Err())
	}
}

func TestAppendToResultDoesNotModifyInput(t *testing.T) {
	encoded := []byte{1, 'a', 'b'}
	if extended := append(wire.NewReader(encoded).Blob(), 'x'); string(extended) != "ax" || encoded[2] != 'b' {
		t.Errorf("result is %q and input is %q", extended, encoded)
	}
}

func FuzzEncodingIsCanonical(f *testing.F) {
	f.Add(record{300, true, "name", []byte("blob")}.encode())
	f.Add([]byte{1, 0x80, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeRecord(encoded); err == nil && !bytes.Equal(decoded.encode(), encoded) {
			t.Errorf("%x and %x decode to the same value", encoded, decoded.encode())
		}
	})
}
