package messagecmd

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestGeneratedKeyIsReplacedOnceAfterARefusalOfItsScopeOrTime(t *testing.T) {
	rolledBack, invalid := ir.Errorf(ir.CodeRolledBack, "restored"), ir.Errorf(ir.CodeInvalidArgument, "invalid")
	for name, test := range map[string]struct {
		userKey          string
		err              error
		expectedKeyCount int
	}{
		"saved":            {"", nil, 1},
		"before a restore": {"", rolledBack, 2},
		"ahead":            {"", invalid, 2},
		"no path":          {"", ir.Errorf(ir.CodeNoPath, "no path"), 1},
		"unknown fate":     {"", errors.Join(client.ErrUnknownFate, rolledBack), 1},
		"key of the user":  {"order-17", rolledBack, 1},
	} {
		keys, writeCount := map[string]bool{}, 0
		generateKey := func() (string, error) { return rand.Text(), nil }
		err := writeWithKey(test.userKey, time.Time{}, generateKey, func(key string) error {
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

func TestExpiredKeyIsNotRecommendedForARepeat(t *testing.T) {
	for code, isRecommended := range map[ir.Code]bool{ir.CodeUnavailable: true, ir.CodeTransactionExpired: false} {
		err := explainUnknownFate(errors.Join(client.ErrUnknownFate, ir.Errorf(code, "refused")), "key", time.Time{})
		if strings.Contains(err.Error(), "--idempotency-key key") != isRecommended {
			t.Errorf("the error is %q, expected a recommendation of the key: %t", err, isRecommended)
		}
	}
}
