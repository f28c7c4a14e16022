package sim

import (
	"encoding/json"
	"fmt"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Record is Run, and also returns the files that test/compatibility replays, by name: the genesis manifest, and for
// each ledger the blocks that no rollback has lost.
func Record(seed uint64) (*Result, map[string][]byte, error) {
	s := newSimulation(seed, nil)
	s.isRecording = true
	if s.run(); s.Network == nil {
		return s.result, nil, nil
	}
	genesis := s.Registry.Genesis()
	manifest, err := json.Marshal(registry.Manifest{
		Version: registry.Version, Network: genesis.Network(), Records: *genesis.Records(),
	})
	files := map[string][]byte{"manifest.json": manifest}
	for _, l := range s.ledgers {
		var log []byte
		for _, block := range l.blocks {
			log = append(log, block.encoded...)
		}
		files[fmt.Sprint(l.id, ".blocks")] = log
	}
	return s.result, files, err
}

// encodeRecord returns the record of a block whose application gave digest. The record of the first block of a log
// entry has all its blocks, because a replay must prepare them together even if the run ends between them.
func encodeRecord(prepared preparedBlock, digest ir.Hash) []byte {
	if prepared.offset > 0 {
		return digest[:]
	}
	encoded := wire.AppendUint(digest[:], len(prepared.entry))
	for _, block := range prepared.entry {
		encoded = wire.AppendUint(wire.AppendUint(encoded, block.Time), block.ClockStep)
		encoded = wire.AppendUint(wire.AppendBool(encoded, block.PrecedesService), block.ClockLag)
		encoded = wire.AppendUint(wire.AppendBool(encoded, block.IsInterim), len(block.Transactions))
		for _, transaction := range block.Transactions {
			encoded = wire.AppendBytes(encoded, transaction)
		}
	}
	return encoded
}

// ListReplayApplications returns the applications of a recorded run with genesis, for one goroutine. They defer
// messages as they did in that run, so a change to takeCapacity invalidates the recorded logs.
func ListReplayApplications(genesis *registry.Registry) []app.Application {
	network := &virtualnet.Network{Network: &topology.Network{Registry: genesis}}
	return (&simulation{Network: network}).listApplications()
}
