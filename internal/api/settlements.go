package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

func (s *server) GetSettlements(
	ctx context.Context, request *connect.Request[hopgatev1.GetSettlementsRequest],
) (*connect.Response[hopgatev1.GetSettlementsResponse], error) {
	return serveRead(ctx, s, func(gateway inspect.Gateway) (settlements []inspect.Settlement, _ *ir.Error) {
		if count := len(request.Msg.Ids); count > maxStatusCount {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "ids has %d elements, the limit is %d", count, maxStatusCount)
		}
		for _, text := range request.Msg.Ids {
			id, err := s.parseID(gateway, text, true)
			if err != nil {
				return nil, err
			}
			settlements = append(settlements, gateway.GetSettlement(id))
		}
		return settlements, nil
	}, func(settlements []inspect.Settlement, _ *registry.Registry) *hopgatev1.GetSettlementsResponse {
		return &hopgatev1.GetSettlementsResponse{Settlements: convertAll(settlements, func(settlement inspect.Settlement) *hopgatev1.Settlement {
			return &hopgatev1.Settlement{
				Digest: convertDigest(settlement.Digest), Verdict: convertVerdict(settlement.Verdict), Resolved: settlement.IsResolved,
			}
		})}
	})
}
