//go:build long

package ledger_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }
