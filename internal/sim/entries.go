package sim

import "github.com/fallowmere/hopgate/internal/statemachine"

// preparedBlock is the gateway's prepared value for entry[offset], where entry is the blocks of one log entry.
type preparedBlock struct {
	value  any
	entry  []statemachine.Block
	offset int
}

func (m *monitoredMachine) Prepare(blocks ...statemachine.Block) []any {
	values := m.Gateway.Prepare(blocks...)
	for offset, value := range values {
		values[offset] = preparedBlock{value: value, entry: blocks, offset: offset}
	}
	return values
}

// countEntry adds the first application of prepared to the coverage.
func (s *simulation) countEntry(prepared preparedBlock) {
	if prepared.offset == 1 {
		s.count("run/entries_of_several_blocks")
	}
	if prepared.entry[prepared.offset].IsInterim {
		s.count("run/interim_blocks")
	}
}

// countReopening adds to the coverage that previous, which may be nil, has lost the blocks after its stored state.
func (s *simulation) countReopening(previous *monitoredMachine) {
	if previous != nil && previous.isInsideEntry {
		s.count("run/reloads_inside_an_entry")
	}
}
