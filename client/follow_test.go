package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/client"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// serveSlowRecord answers FollowLog with one record whose bytes take 100 s.
func serveSlowRecord(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != hopgatev1connect.LedgerServiceFollowLogProcedure {
			next.ServeHTTP(response, request)
			return
		}
		message, _ := proto.Marshal(&hopgatev1.FollowLogResponse{First: 1, Records: [][]byte{make([]byte, 200)}})
		response.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		for _, value := range append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...) {
			if _, err := response.Write([]byte{value}); err != nil || http.NewResponseController(response).Flush() != nil {
				return
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
}

func TestStreamWhoseBytesArriveIsNotSilent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := newFakeLedger(nil)
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{},
			func(string) hopgatev1connect.LedgerServiceHandler { return ledger }, serveSlowRecord)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := sdk.FollowLog(ctx, "A", client.LogHistory, 0, func(uint64, []byte) error { return errDone }); !errors.Is(err, errDone) {
			t.Errorf("FollowLog returned %v, expected the record", err)
		}
	})
}
