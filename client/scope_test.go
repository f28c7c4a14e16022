package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// scopedLedger is a fake ledger of rules version 4 that records the last transaction.
type scopedLedger struct {
	*fakeLedger
	t    *testing.T
	sdk  *client.Client
	last atomic.Pointer[ir.ClientTransaction]
}

// startScopedLedger returns a ledger whose time is the local time plus offset. It refuses expired transactions.
func startScopedLedger(t *testing.T, offset time.Duration) *scopedLedger {
	l := &scopedLedger{t: t}
	l.fakeLedger, l.sdk = startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if l.last.Store(transaction); uint64(transaction.ValidUntil) < l.timeMs.Load() {
			return fault{refusal: ir.CodeTransactionExpired}
		}
		return fault{}
	})
	l.timeMs.Store(uint64(time.Now().Add(offset).UnixMilli()))
	l.rulesVersion.Store(4)
	l.incarnation.Store(2)
	return l
}

func (l *scopedLedger) sendMessage(key string, createdAt time.Time) error {
	_, err := l.sdk.Send(l.t.Context(), "A", client.Message{Destination: "B", IdempotencyKey: key, KeyCreatedAt: createdAt})
	return err
}

// expectScope sends a message, whose scope must be expected: "none", an incarnation, or one with an earlier key.
func (l *scopedLedger) expectScope(expected, key string, createdAt time.Time) {
	l.t.Helper()
	if err := l.sendMessage(key, createdAt); err != nil {
		l.t.Fatal(err)
	}
	actual := "none"
	if last := l.last.Load(); last.IsScoped {
		if actual = fmt.Sprint(last.Incarnation); last.HasEarlierKey {
			actual += ", earlier key"
		}
	}
	if actual != expected {
		l.t.Errorf("the write with the key %q has the scope %s, expected %s", key, actual, expected)
	}
}

func formatKey(incarnation int, expiry ir.Time) string {
	return fmt.Sprintf("hk1.%d.%d.%s", incarnation, expiry, strings.Repeat("A", 26))
}

// It runs in real time, because a virtual time has no monotonic reading.
func TestKeysKeepTheScopeOfTheirCreation(t *testing.T) {
	l := startScopedLedger(t, 0)
	generated, generationErr := l.sdk.NewIdempotencyKey(t.Context(), "A")
	keyTime, err := l.sdk.GetKeyTime(t.Context(), "A")
	if err := errors.Join(generationErr, err); err != nil {
		t.Fatal(err)
	}
	l.expectScope("2", "", time.Time{})
	l.expectScope("2", generated, time.Time{})
	l.expectScope("2", "dated", keyTime)
	l.expectScope("2, earlier key", "stored date", keyTime.Round(0))
	l.expectScope("2, earlier key", "local date", time.Now())
	l.expectScope("2, earlier key", "undated", time.Time{})

	l.incarnation.Store(3)
	l.expectScope("2", generated, time.Time{})
	l.expectScope("3, earlier key", "dated", keyTime)
	l.expectScope("2", "", time.Time{})
}

func TestProducerFromBeforeTheActivationKeepsItsIncarnation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		l.rulesVersion.Store(3)
		l.expectScope("none", "", time.Time{})
		l.rulesVersion.Store(4)
		l.incarnation.Store(3)
		for deadline := time.Now().Add(time.Minute); !l.last.Load().IsScoped && time.Now().Before(deadline); {
			_ = l.sendMessage("", time.Time{}) // The next send checks the result.
		}
		l.expectScope("2", "", time.Time{})
	})
}

func TestKeyOfAnIdleClientHasTheIncarnationOfARecentRestore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		l.expectScope("2, earlier key", "undated", time.Time{})
		time.Sleep(1100 * time.Millisecond)
		l.incarnation.Store(3)
		if key, err := l.sdk.NewIdempotencyKey(t.Context(), "A"); !strings.HasPrefix(key, "hk1.3.") {
			t.Errorf("NewIdempotencyKey returned %q and %v, expected incarnation 3", key, err)
		}
	})
}

func TestGeneratedKeyIsDatedBelowRulesVersion4(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		l.rulesVersion.Store(3)
		createdAt := ir.Time(l.timeMs.Load())
		l.expectScope("none", formatKey(2, createdAt.Add(ir.ProducerRetention)), time.Time{})
		if actual := l.last.Load().KeyCreatedAt; actual != createdAt {
			t.Errorf("KeyCreatedAt is %d, expected %d", actual, createdAt)
		}
		if err := l.sendMessage(formatKey(1, createdAt.Add(ir.ProducerRetention)), time.Time{}); err == nil {
			t.Error("a key of an earlier incarnation saved a message")
		}
	})
}

func TestRecordOfAGeneratedKeyOutlivesItsTransactions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		for _, remaining := range []ir.Duration{ir.Minute, 24 * ir.Hour, 30 * ir.Hour} {
			expiry := ir.Time(l.timeMs.Load()).Add(remaining)
			l.expectScope("2", formatKey(2, expiry), time.Time{})
			if validUntil := l.last.Load().ValidUntil; validUntil > expiry || validUntil.Add(ir.ProducerRetention) <= expiry {
				t.Errorf("ValidUntil is %d, expected a time in the 24 hours up to %d", validUntil, expiry)
			}
		}
	})
}

func TestRepeatOfAnExpiredKeyHasAnUnknownFate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		err := l.sendMessage(formatKey(2, ir.Time(l.timeMs.Load()-1)), time.Time{})
		if !errors.Is(err, client.ErrUnknownFate) || ir.GetCode(err) != ir.CodeTransactionExpired || len(l.getPayloads()) > 0 {
			t.Errorf("the repeat returned %v and saved %q, expected an expiry of unknown fate", err, l.getPayloads())
		}
	})
}

func TestDamagedGeneratedKeyIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		valid := formatKey(2, ir.Time(l.timeMs.Load()))
		for _, key := range []string{"hk1.", valid[:len(valid)-1], valid + "\n", formatKey(101, ir.Time(l.timeMs.Load()))} {
			if err := l.sendMessage(key, time.Time{}); ir.GetCode(err) != ir.CodeInvalidArgument || l.last.Load() != nil {
				t.Errorf("the key %q has the error %v, expected %s without a transaction", key, err, ir.CodeInvalidArgument)
			}
		}
	})
}

func TestClientWhoseClockIsBehindWritesToARestoredLedger(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 3*time.Hour)
		key, err := l.sdk.NewIdempotencyKey(t.Context(), "A")
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range []string{"", "", key} {
			l.expectScope("2", key, time.Time{})
		}
	})
}

func TestKeyedSendIsScopedBeforeItsProducerLearnsOfTheActivation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		l := startScopedLedger(t, 0)
		l.rulesVersion.Store(3)
		l.omitsHeartbeats.Store(true)
		producer := newProducer(t, l.sdk, client.ProducerOptions{})
		mustSucceed(t, producer.Send(t.Context(), client.Message{Destination: "B", Payload: []byte("m1")}, func(ir.MessageID, error) {}))
		mustSucceed(t, producer.Flush(t.Context()))
		l.rulesVersion.Store(4)
		l.expectScope("2, earlier key", "m2", time.Time{}) // Its own stream reports the activation to the client.
		mustSucceed(t, <-startKeyedSend(t, producer, "m3"))
		if last := l.last.Load(); !last.IsScoped || last.Incarnation != 2 {
			t.Errorf("the last transaction is %+v, expected the scope of incarnation 2", last)
		}
	})
}
