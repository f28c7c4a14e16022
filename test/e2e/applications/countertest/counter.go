// Package countertest is an application in two versions, for tests of upgrades. Neither version can
// read the other's keys or values, and version 1 cannot read a payload of version 2.
package countertest

import (
	"strconv"

	"github.com/fallowmere/hopgate/app"
)

// Name is the application's name.
const Name = "counter"

// Request is the input of a call. Without other fields, it increments the counter Key on this ledger.
type Request struct {
	Key string `json:"key,omitempty"`
	// To is the ledger on which a message increments the counter.
	To         string `json:"to,omitempty"`
	IsDeletion bool   `json:"delete,omitempty"`
	// FillCount increments that many counters, whose keys are Key followed by 0, 1 and so on.
	FillCount int  `json:"fill,omitempty"`
	Panics    bool `json:"panic,omitempty"`
}

// Summary is the response to every query.
type Summary struct{ Version, KeyCount, Sum int }

// format is what differs between the versions.
type format struct {
	version   int
	keyPrefix string
	// valueSuffix follows a counter's digits, and payloadSuffix the key in a payload.
	valueSuffix, payloadSuffix string
}

var formats = map[uint32]format{
	1: {version: 1},
	2: {version: 2, keyPrefix: "counter/", valueSuffix: " times", payloadSuffix: " once"},
}

func (f format) decodeValue(value []byte) int {
	if value == nil {
		return 0
	}
	count, err := strconv.Atoi(string(value[:len(value)-len(f.valueSuffix)]))
	if err != nil {
		panic(err)
	}
	return count
}

func (f format) incrementCounter(ctx app.Context, key string) {
	ctx.Set(f.keyPrefix+key, []byte(strconv.Itoa(f.decodeValue(ctx.Get(f.keyPrefix+key))+1)+f.valueSuffix))
}

func (f format) handleCall(ctx app.Context, call app.Call) error {
	request, err := app.DecodeJSON[Request](call.Input)
	switch {
	case err != nil:
	case request.Panics:
		panic("requested panic")
	case request.To != "":
		payload := append(app.EncodeJSON(request.Key), f.payloadSuffix...)
		_, err = ctx.Send(app.Send{Destination: request.To, Channel: "counters", Ordered: true, Payload: payload})
	case request.IsDeletion:
		ctx.Delete(f.keyPrefix + request.Key)
	case request.FillCount == 0:
		f.incrementCounter(ctx, request.Key)
	}
	for index := range request.FillCount {
		f.incrementCounter(ctx, request.Key+strconv.Itoa(index))
	}
	return err
}

func (f format) handleMessage(ctx app.Context, payload []byte) error {
	key, err := app.DecodeJSON[string](payload)
	f.incrementCounter(ctx, key)
	return err
}

func (f format) summarizeState(view app.View) []byte {
	summary := Summary{Version: f.version}
	view.Scan("", "", func(_ string, value []byte) bool {
		summary.KeyCount++
		summary.Sum += f.decodeValue(value)
		return true
	})
	return app.EncodeJSON(summary)
}

// Version1 implements app.Application.
type Version1 struct{}

// Name implements app.Application.
func (Version1) Name() string { return Name }

// OnCall implements app.Application.
func (Version1) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return nil, formats[1].handleCall(ctx, call)
}

// OnMessage implements app.Application.
func (Version1) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	return nil, formats[1].handleMessage(ctx, message.Payload)
}

// OnOutcome implements app.Application.
func (Version1) OnOutcome(app.Context, app.Message, app.Outcome) error { return nil }

// Query implements app.Application.
func (Version1) Query(view app.View, _ []byte) ([]byte, error) {
	return formats[1].summarizeState(view), nil
}

// Version2 implements app.Application and app.Versioned.
type Version2 struct{ Version1 }

// GetVersion implements app.Versioned.
func (Version2) GetVersion() app.Version {
	return app.Version{Number: 2, Previous: Version1{}, Migrate: MigrateCounter}
}

// MigrateCounter is the app.MigrateFunc of Version2.
func MigrateCounter(key string, value []byte, set func(string, []byte)) error {
	set(formats[2].keyPrefix+key, append(value, formats[2].valueSuffix...))
	return nil
}

// OnCall implements app.Application.
func (Version2) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return nil, formats[2].handleCall(ctx, call)
}

// OnMessage implements app.Application.
func (Version2) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	size := len(message.Payload) - len(formats[min(message.Version, 2)].payloadSuffix)
	return nil, formats[2].handleMessage(ctx, message.Payload[:size])
}

// Query implements app.Application.
func (Version2) Query(view app.View, _ []byte) ([]byte, error) {
	return formats[2].summarizeState(view), nil
}
