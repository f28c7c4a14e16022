package lightclient

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

var stateKey = []byte{'s'}

// state is the receiver's view of the sender's chain.
type state struct {
	// last has the checkpoint of each sublink's last accepted batch. It is zero at first, and after a freeze,
	// a restore or a revocation.
	last [ir.SublinkCount]ir.Checkpoint
	// frozenReason is empty unless the link is frozen.
	frozenReason string
	frozenAt     ir.Time
	// unfreezeCount is the link's UnfreezeCount at the last freeze.
	unfreezeCount uint32
	freezeCount   uint64
}

func loadState(link *protocol.Link) (loaded state) {
	encoded := link.Store.Get(stateKey)
	if encoded == nil {
		return loaded
	}
	reader := wire.NewReader(encoded)
	reader.Version(version)
	loaded.last[0], loaded.frozenReason = ir.ReadCheckpoint(reader), string(reader.Blob())
	loaded.frozenAt, loaded.unfreezeCount, loaded.freezeCount = ir.ReadTime(reader), reader.Uint32(), reader.Uint()
	var revokedCount uint64
	if reader.Remaining() > 0 { // A record of rules version 1 ends here.
		revokedCount = reader.Uint()
	}
	for reader.Remaining() > 0 {
		sublink := reader.Bounded(uint64(ir.SublinkCount - 1))
		loaded.last[sublink] = ir.ReadCheckpoint(reader)
	}
	// A forged checkpoint on an idle sublink would freeze the link long after the revocation of its keys.
	if uint64(link.Profile.Validators.CountRevokedEpochs()) > revokedCount && !link.HasRulesV1 {
		clear(loaded.last[:])
	}
	if link.Profile.GetUnfreezeCount() > loaded.unfreezeCount {
		loaded.frozenReason, loaded.frozenAt = "", 0
	}
	// A checkpoint of an earlier incarnation may be of a lost block, so it bounds neither the height nor the time
	// of the sender's next one. The registry decides this, because stolen keys can certify any height.
	for sublink := range loaded.last {
		if loaded.last[sublink].GetIncarnation() < link.Profile.From.Incarnation {
			loaded.last[sublink] = ir.Checkpoint{}
		}
	}
	return loaded
}

func (s *state) save(link *protocol.Link) {
	encoded := wire.AppendBytes(s.last[0].Append(append(make([]byte, 0, 64), version)), s.frozenReason)
	encoded = wire.AppendUint(wire.AppendUint(wire.AppendUint(encoded, s.frozenAt), s.unfreezeCount), s.freezeCount)
	encoded = wire.AppendUint(encoded, link.Profile.Validators.CountRevokedEpochs())
	for sublink := 1; sublink < len(s.last); sublink++ {
		if s.last[sublink].Ledger != 0 {
			encoded = s.last[sublink].Append(wire.AppendUint(encoded, sublink))
		}
	}
	link.Store.Set(stateKey, encoded)
}

func (s *state) checkFrozen() *ir.Error {
	if s.frozenReason == "" {
		return nil
	}
	return ir.Errorf(ir.CodeLinkFrozen, "%s; revoke the compromised keys, then increase the link's unfreeze_count", s.frozenReason)
}

// getConflictKey returns the key that marks checkpoint as part of a past freeze.
func getConflictKey(checkpoint ir.Checkpoint) []byte { return checkpoint.Append([]byte{'c'}) }

// freeze blocks the link and returns the refusal. It forgets the last checkpoint, which may be forged.
func (s *state) freeze(link *protocol.Link, first, second ir.Checkpoint) *ir.Error {
	s.frozenReason = fmt.Sprintf("the validators of %s signed conflicting checkpoints: height %d, time %d, root %.16s and height %d, time %d, root %.16s",
		link.Profile.From.Name, first.Height, first.Time, first.Root, second.Height, second.Time, second.Root)
	clear(s.last[:])
	s.frozenAt = link.Now
	s.unfreezeCount = link.Profile.GetUnfreezeCount()
	s.freezeCount++
	s.save(link)
	link.Store.Set(getConflictKey(first), []byte{version})
	link.Store.Set(getConflictKey(second), []byte{version})
	return s.checkFrozen()
}

// areConflicting reports whether no chain can have both checkpoints.
func areConflicting(first, second ir.Checkpoint) bool {
	if first.Height > second.Height {
		first, second = second, first
	}
	return first.Time > second.Time || first.Height == second.Height && first != second
}
