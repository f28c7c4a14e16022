package api

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
)

const queryDuration = 500 * time.Millisecond

type slowGateway struct{ inspect.Gateway }

func (slowGateway) OpenQuery(string, []byte) (inspect.Query, *ir.Error) { return slowQuery{}, nil }

type slowQuery struct{}

func (slowQuery) Close() {}

func (slowQuery) RunStep() (inspect.QueryResult, bool) {
	time.Sleep(queryDuration)
	return inspect.QueryResult{}, true
}

func TestSlowQueriesGetHalfOfTheActor(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const queryCount = 20
		s := &server{scheduler: newScheduler(func(event func()) bool {
			event()
			return true
		})}
		c, startedAt := &caller{quota: &quota{}}, time.Now()
		for range queryCount {
			if _, err := awaitTask(t.Context(), s, &c.reads, func(finish func(queryAnswer, *ir.Error)) {
				finish(s.runQuery(c, slowGateway{}, "slow", nil))
			}); err != nil {
				t.Fatal(err)
			}
		}
		fraction := float64(queryCount*queryDuration) / float64(time.Since(startedAt))
		if fraction < 0.45 || fraction > 0.55 {
			t.Errorf("the queries used %.2f of the actor's time, expected half", fraction)
		}
	})
}
