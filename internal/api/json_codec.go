package api

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/ir"
)

// maxJSONErrorSize bounds the part of a request that its decoding error repeats.
const maxJSONErrorSize = 300

// strictJSONCodec replaces Connect's JSON codec, which ignores unknown keys, so that a request with a misspelled key
// gets the answer to another question. Its value is its name in a content type.
type strictJSONCodec string

func withStrictJSON() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")))
}

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return protojson.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(encoded []byte, message any) error {
	if err := protojson.Unmarshal(encoded, message.(proto.Message)); err != nil {
		return errors.New(ir.TruncateText(err.Error(), maxJSONErrorSize))
	}
	return nil
}
