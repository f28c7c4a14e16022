//go:build long

package archive_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }
