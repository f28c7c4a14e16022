package clientwire

import (
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// checkRoundTrip requires that a frame that decodes has the same value after it is encoded again.
func checkRoundTrip[T interface{ Encode() []byte }](t *testing.T, frame []byte, decode func([]byte) (T, error)) {
	if value, err := decode(frame); err == nil {
		if again, err := decode(value.Encode()); err != nil || !reflect.DeepEqual(again, value) {
			t.Errorf("%+v became %+v, error %v", value, again, err)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(Request{Kind: KindSubmit, Ledger: 1, ID: 2, Payload: []byte("payload")}.Encode())
	f.Add(Reply{ID: 2, Err: ir.Errorf(ir.CodePaused, "detail")}.Encode())
	f.Add(Status{Term: 3, Leader: 1}.Encode())
	f.Add(Delay{ID: 2}.Encode())
	f.Add(Publication{Height: 4, Statement: []byte("statement"), Data: []byte("data")}.Encode())
	f.Fuzz(func(t *testing.T, frame []byte) {
		checkRoundTrip(t, frame, DecodeRequest)
		checkRoundTrip(t, frame, DecodeReply)
		checkRoundTrip(t, frame, DecodeStatus)
		checkRoundTrip(t, frame, DecodeDelay)
		checkRoundTrip(t, frame, DecodePublication)
	})
}
