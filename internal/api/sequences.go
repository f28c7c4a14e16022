package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// maxRangeNumbers bounds the ranges of one response, which are two numbers each.
const maxRangeNumbers = 8192

func (s *server) resolveStream(gateway inspect.Gateway, request *hopgatev1.FollowSequencesRequest) (ir.Stream, *ir.Error) {
	id, err := gateway.GetRegistry().ParseMessageID(request.Source + "/" + request.Destination + "/" + request.Application + "/1")
	if err == nil && id.Source != s.Ledger && id.Destination != s.Ledger {
		err = ir.Errorf(ir.CodeInvalidArgument, "this request must go to ledger %s or %s", request.Source, request.Destination)
	}
	return id.Stream, ir.AsError(err, ir.CodeInvalidArgument)
}

func (s *server) FollowSequences(
	ctx context.Context, request *connect.Request[hopgatev1.FollowSequencesRequest],
	stream *connect.ServerStream[hopgatev1.FollowSequencesResponse],
) error {
	var id ir.Stream
	sent := inspect.Sequences{Above: roaring64.New()}
	return serveFeed(ctx, s, feed[inspect.Sequences]{
		poll: func(gateway inspect.Gateway) (current inspect.Sequences, isChanged bool, err *ir.Error) {
			if sent.Next == 0 {
				if id, err = s.resolveStream(gateway, request.Msg); err != nil {
					return current, false, err
				}
			}
			if current, isChanged = gateway.GetSequences(id, &sent); isChanged {
				err = getCaller(ctx).response.reserve(int(current.Above.GetSizeInBytes()))
			}
			return current, isChanged, err
		},
		send: func(current inspect.Sequences) error {
			added := roaring64.AndNot(current.Above, sent.Above)
			sent = current
			response := &hopgatev1.FollowSequencesResponse{Watermark: sent.Watermark, Ranges: slices.Clone(sent.Ranges), Next: sent.Next}
			for iterator := added.Iterator(); iterator.HasNext(); {
				sequence, count := iterator.Next(), len(response.Ranges)
				if count > 0 && response.Ranges[count-2]+response.Ranges[count-1] == sequence {
					response.Ranges[count-1]++
					continue
				}
				if count >= maxRangeNumbers {
					if err := stream.Send(response); err != nil {
						return err
					}
					response.Ranges = response.Ranges[:0]
				}
				response.Ranges = append(response.Ranges, sequence, 1)
			}
			return stream.Send(response)
		},
		heartbeat: func(uint64) error { return stream.Send(&hopgatev1.FollowSequencesResponse{}) },
	})
}
