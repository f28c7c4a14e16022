package congestion

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

func TestNewLeaderContinuesACongestionLimit(t *testing.T) {
	m := newModel(1)
	source := m.addSource(2000)
	m.addClient(source, m.addServer(1, newConstant(1000)), func(second float64) float64 {
		if second == 60 {
			now := modelStart.Add(60 * ir.Second)
			encoded := AppendLimits(nil, source.table.ListLimits(now))
			source.table = Table{}
			source.table.InheritLimits(ReadLimits(wire.NewReader(encoded)), now)
		}
		return 2000
	})
	m.run(80 * ir.Second)
	_, before := m.measureService(nil, 40, 60)
	_, after := m.measureService(nil, 60, 80)
	expectAtMost(t, "the p99 wait before the leader change", before, 1.5)
	expectAtMost(t, "the p99 wait after it", after, 1.5)
}
