package health_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestChannelListTimesOutOnlyWithoutProgress(t *testing.T) {
	const pageLength, channelCount = 1000, 1_500_000
	for name, test := range map[string]struct {
		pageDuration                  time.Duration
		maxClosedCount, expectedCount int
		expectedErr                   error
	}{
		"all channels":  {30 * time.Millisecond, math.MaxInt, channelCount, nil},
		"routine limit": {30 * time.Millisecond, health.RoutineClosedChannels, health.RoutineClosedChannels, nil},
		"other limit":   {30 * time.Millisecond, 25_000, 25_000, nil},
		"slow ledger":   {20 * time.Second, math.MaxInt, pageLength, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				overview := &client.Overview{NextChannelToken: []byte{1}}
				appendChannels := func(ctx context.Context, overview *client.Overview, maxClosedCount int) error {
					for len(overview.NextChannelToken) > 0 && len(overview.ClosedChannels) < maxClosedCount {
						if !timeutil.Sleep(ctx, test.pageDuration) {
							return ctx.Err()
						}
						overview.ClosedChannels = append(overview.ClosedChannels, make([]*hopgatev1.ClosedChannel, pageLength)...)
						if len(overview.ClosedChannels) == channelCount {
							overview.NextChannelToken = nil
						}
					}
					return nil
				}
				err := health.ReadChannels(t.Context(), overview, test.maxClosedCount, appendChannels)
				if count := len(overview.ClosedChannels); count != test.expectedCount || !errors.Is(err, test.expectedErr) {
					t.Errorf("got %d channels and error %v, expected %d and %v", count, err, test.expectedCount, test.expectedErr)
				}
			})
		})
	}
}
