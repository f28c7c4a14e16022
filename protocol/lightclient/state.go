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
	// last is the checkpoint of the last accepted batch; it is zero at first, and after a freeze, a
	// restore or a revocation.
	last ir.Checkpoint
	// frozenReason is empty unless the link is frozen.
	frozenReason string
	frozenAt     ir.Time
	// unfreezeCount is the link's UnfreezeCount at the last freeze.
	unfreezeCount uint32
	freezeCount   uint64
}

func loadState(link *protocol.Link) *state {
	encoded := link.Store.Get(stateKey)
	if encoded == nil {
		return &state{}
	}
	reader := wire.NewReader(encoded)
	reader.Version(version)
	loaded := &state{
		last:          ir.ReadCheckpoint(reader),
		frozenReason:  string(reader.Blob()),
		frozenAt:      ir.ReadTime(reader),
		unfreezeCount: reader.Uint32(),
		freezeCount:   reader.Uint(),
	}
	if link.Profile.GetUnfreezeCount() > loaded.unfreezeCount {
		loaded.frozenReason, loaded.frozenAt = "", 0
	}
	// A checkpoint of an earlier incarnation may be of a lost block, so it bounds neither the height nor the time
	// of the sender's next one. The registry decides this, because stolen keys can certify any height.
	if loaded.last.GetIncarnation() < link.Profile.From.Incarnation {
		loaded.last = ir.Checkpoint{}
	}
	if link.Profile.To.HasRulesV3() {
		var revokedCount uint64
		if reader.Remaining() > 0 {
			revokedCount = reader.Uint()
		}
		// The revoked keys may have certified a future height or time, which conflicts with genuine batches.
		if uint64(link.Profile.Validators.CountRevokedEpochs()) > revokedCount {
			loaded.last = ir.Checkpoint{}
		}
	}
	return loaded
}

func (s *state) save(link *protocol.Link) {
	encoded := wire.AppendBytes(s.last.Append(append(make([]byte, 0, 64), version)), s.frozenReason)
	encoded = wire.AppendUint(wire.AppendUint(wire.AppendUint(encoded, s.frozenAt), s.unfreezeCount), s.freezeCount)
	if link.Profile.To.HasRulesV3() {
		encoded = wire.AppendUint(encoded, link.Profile.Validators.CountRevokedEpochs())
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
	s.last = ir.Checkpoint{}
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
