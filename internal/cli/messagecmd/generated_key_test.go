package messagecmd

import (
	"errors"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestGeneratedKeyIsReplacedOnceAfterARefusalOfItsTime(t *testing.T) {
	rolledBack, invalid := ir.Errorf(ir.CodeRolledBack, "restored"), ir.Errorf(ir.CodeInvalidArgument, "invalid")
	for name, test := range map[string]struct {
		userKey          string
		err              error
		clockStep        time.Duration
		expectedKeyCount int
	}{
		"saved":            {"", nil, -time.Minute, 1},
		"before a restore": {"", rolledBack, time.Second, 2},
		"ahead":            {"", invalid, -time.Minute, 2},
		"invalid message":  {"", invalid, time.Second, 1},
		"unknown fate":     {"", errors.Join(client.ErrUnknownFate, rolledBack), time.Second, 1},
		"key of the user":  {"order-17", rolledBack, time.Second, 1},
	} {
		now, keys, writeCount := time.Now(), map[string]bool{}, 0
		getKeyTime := func() (time.Time, error) {
			now = now.Add(test.clockStep)
			return now, nil
		}
		err := writeWithKey(test.userKey, time.Time{}, getKeyTime, func(key string, createdAt time.Time) error {
			if test.userKey == "" && !createdAt.Equal(now) {
				t.Errorf("%s: createdAt is %v, expected %v", name, createdAt, now)
			}
			keys[key] = true
			writeCount++
			return test.err
		})
		if !errors.Is(err, test.err) || len(keys) != test.expectedKeyCount || writeCount != len(keys) {
			t.Errorf("%s: %d writes with %d keys returned %v, expected %d keys and %v",
				name, writeCount, len(keys), err, test.expectedKeyCount, test.err)
		}
	}
}
