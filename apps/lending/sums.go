package lending

import (
	"encoding/json"
	"strings"

	"github.com/fallowmere/hopgate/app"
)

const (
	keySums = "2/sums"
	// sumStepSize bounds the bytes of the records of version 1 that one write adds to the sums.
	sumStepSize = 4 << 10
)

// recordSums adds up the stored records, whatever the methods meant to store, so that it can show a broken invariant.
type recordSums struct {
	Balances, Locked, Lent uint64
	// The sums cover the keys up to LastKey, or all keys if IsComplete is set.
	LastKey    []byte `json:",omitempty"`
	IsComplete bool
}

// mustDecode panics, like app.Load, if value is not of type T.
func mustDecode[T any](value []byte) (record T) {
	if err := json.Unmarshal(value, &record); err != nil {
		panic(err)
	}
	return record
}

// findTerm returns the sum to which the record under key contributes, and its amount. That is 0 for any other key.
func (s *recordSums) findTerm(key string, value []byte) (sum *uint64, amount uint64) {
	switch {
	case len(value) == 0:
	case strings.HasPrefix(key, prefixBalance):
		return &s.Balances, mustDecode[uint64](value)
	case strings.HasPrefix(key, prefixPosition):
		if position := mustDecode[Position](value); position.isOpen() {
			return &s.Locked, position.Collateral
		}
	case strings.HasPrefix(key, prefixLoan):
		if loan := mustDecode[Loan](value); loan.State == LoanActive {
			return &s.Lent, loan.Amount
		}
	}
	return &s.Balances, 0
}

func (s *recordSums) addRecord(key string, value []byte) {
	sum, amount := s.findTerm(key, value)
	*sum += amount
}

// loadSums returns the stored sums, extended by about maxSize bytes of the records that they do not cover.
func loadSums(view app.View, maxSize int) recordSums {
	sums, _ := app.Load[recordSums](view, keySums)
	if sums.IsComplete {
		return sums
	}
	view.Scan("1/", string(sums.LastKey), func(key string, value []byte) bool {
		sums.addRecord(key, value)
		sums.LastKey, maxSize = []byte(key), maxSize-len(key)-len(value)
		return maxSize > 0
	})
	if maxSize > 0 {
		sums.LastKey, sums.IsComplete = nil, true
	}
	return sums
}

// summingContext keeps the recordSums current.
type summingContext struct{ app.Context }

func (c summingContext) Set(key string, value []byte) {
	sums := loadSums(c, sumStepSize)
	if sums.IsComplete || key <= string(sums.LastKey) {
		sum, previous := sums.findTerm(key, c.Get(key))
		*sum -= previous
		sums.addRecord(key, value)
	}
	c.Context.Set(key, value)
	app.Store(c.Context, keySums, sums)
}

// wrapContext returns the context through which the handlers write.
func (a Application) wrapContext(ctx app.Context) app.Context {
	if a.isVersion1() {
		return ctx
	}
	return summingContext{ctx}
}
