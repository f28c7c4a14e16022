package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

func (c converter) convertResult(result ir.OperationResult) *hopgatev1.OperationResult {
	return &hopgatev1.OperationResult{
		Error:   convertError(result.Err, ""),
		Output:  result.Output,
		Sent:    convertAll(result.Sent, c.FormatMessageID),
		Digests: convertAll(result.Digests, convertDigest),
	}
}

func (s *server) GetKeyResult(
	ctx context.Context, request *connect.Request[hopgatev1.GetKeyResultRequest],
) (*connect.Response[hopgatev1.GetKeyResultResponse], error) {
	return serveRead(ctx, s, func(gateway inspect.Gateway) ([]ir.OperationResult, *ir.Error) {
		if request.Msg.Key == "" {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "key is empty, expected an idempotency key")
		}
		if err := checkClientName(gateway.GetRegistry(), "sender", request.Msg.Sender); err != nil {
			return nil, err
		}
		return gateway.GetKeyResults(request.Msg.Sender, request.Msg.Key)
	}, func(results []ir.OperationResult, current *registry.Registry) *hopgatev1.GetKeyResultResponse {
		return &hopgatev1.GetKeyResultResponse{Results: convertAll(results, converter{current}.convertResult)}
	})
}
