package optimistic

import (
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// The first bytes of the Store's keys.
const (
	// prefixClaim is followed by the height, the time and the root, so that a false claim never
	// occupies the key of the true one.
	prefixClaim = 'c'
	// prefixLog is followed by an index. The log lists the claims in the order of their
	// transactions, which lets a watcher read each once.
	prefixLog   = 'l'
	prefixState = 's'
)

const (
	// sweepInterval is the number of delivered checkpoints between scans for obsolete claims.
	sweepInterval = 64
	// prefetchCount covers the claims of the deliveries up to the next prefetch, and those that a
	// relayer asks for ahead of them.
	prefetchCount = 4 * sweepInterval
	// prefetchLead is the number of deliveries by which a prefetch precedes each sweep.
	prefetchLead = 8
	// maxSweepCount bounds the claims that one scan visits.
	maxSweepCount = 4096
	// maxPruneCount bounds the log entries that one delivery deletes.
	maxPruneCount = 8
)

type proposerState struct {
	// generation counts the proposer's removals. Claims of an earlier generation are void.
	generation uint64
	// removedBelow is the UnfreezeCount that reinstates the proposer.
	removedBelow uint64
	openCount    uint64
}

// state is a link's fixed-size record, with access to its claims.
type state struct {
	link *protocol.Link
	// delivered is the checkpoint of the last accepted batch.
	delivered ir.Checkpoint
	// passedHeight is the height up to which no claim is accepted: that of delivered, or 0 after an unfreeze.
	passedHeight uint64
	// unfreezeCount is the link's UnfreezeCount that the record reflects. The claims up to staleHeight
	// with a log index below staleIndex were passed before an unfreeze, so no watcher could challenge them.
	unfreezeCount, staleHeight, staleIndex uint64
	// sweptHeight is the lowest height that may have a claim.
	sweptHeight       uint64
	logFirst, logNext uint64
	lastRemovalAt     ir.Time
	proposers         []proposerState

	deliveryCount, claimCount, challengeCount, answerCount, lieCount uint64

	// The remaining fields are zero before rules version 3.
	clock   uptimeClock
	applied registryCounters
	// The log entries below revokedLogEnd have only claims that a revocation has voided. Those below
	// voidSweepHeight are deleted, and all of them if it is 0.
	revokedLogEnd, voidSweepHeight uint64
	// hasUnsavedRevision is set if loadState has applied a revision that the stored record lacks.
	hasUnsavedRevision bool
}

type claim struct {
	checkpoint ir.Checkpoint
	state      State
	proposer   int
	generation uint64
	postedAt   ir.Time
	logIndex   uint64
	// downtime is the link's downtime at postedAt.
	downtime ir.Duration
}

func (s *state) listCounters() [12]*uint64 {
	return [...]*uint64{
		&s.sweptHeight, &s.logFirst, &s.logNext, &s.deliveryCount, &s.claimCount, &s.challengeCount, &s.answerCount, &s.lieCount,
		&s.passedHeight, &s.unfreezeCount, &s.staleHeight, &s.staleIndex,
	}
}

func loadState(link *protocol.Link) *state {
	loaded := &state{link: link, proposers: make([]proposerState, len(link.Profile.KeySets[RoleProposer].Members))}
	encoded := link.Store.Get([]byte{prefixState})
	reader := wire.NewReader(encoded)
	if encoded != nil {
		loaded.readFields(reader)
	}
	if loaded.hasRulesV3() {
		loaded.readRulesV3Fields(reader)
		loaded.applyRevisions()
	}
	loaded.applyUnfreeze()
	return loaded
}

func (s *state) readFields(reader *wire.Reader) {
	reader.Version(version)
	s.delivered, s.lastRemovalAt = ir.ReadCheckpoint(reader), ir.ReadTime(reader)
	for _, counter := range s.listCounters() {
		*counter = reader.Uint()
	}
	for index := range s.proposers {
		s.proposers[index] = proposerState{
			generation: reader.Uint(), removedBelow: reader.Uint(), openCount: reader.Uint(),
		}
	}
}

// applyUnfreeze accepts claims of every height again once the link's UnfreezeCount has increased.
// Otherwise one batch that stolen keys delivered at a huge height would block the link forever.
func (s *state) applyUnfreeze() {
	if count := uint64(s.link.Profile.GetUnfreezeCount()); count > s.unfreezeCount {
		s.unfreezeCount = count
		s.staleHeight = max(s.staleHeight, s.passedHeight)
		s.staleIndex = s.logNext
		s.passedHeight, s.sweptHeight = 0, 0
	}
}

func (s *state) save() {
	encoded := wire.AppendUint(s.delivered.Append(append(make([]byte, 0, 160), version)), s.lastRemovalAt)
	for _, counter := range s.listCounters() {
		encoded = wire.AppendUint(encoded, *counter)
	}
	for _, proposer := range s.proposers {
		encoded = wire.AppendUint(wire.AppendUint(wire.AppendUint(encoded, proposer.generation), proposer.removedBelow), proposer.openCount)
	}
	if s.hasRulesV3() {
		encoded = s.appendRulesV3Fields(encoded)
	}
	s.link.Store.Set([]byte{prefixState}, encoded)
}

func (s *state) isRemoved(proposerIndex int) bool {
	return uint64(s.link.Profile.GetUnfreezeCount()) < s.proposers[proposerIndex].removedBelow
}

// getSignedGeneration returns the generation that a proposer's transactions must have. From rules version 5 on it also
// counts the unfreezes, after which anybody could otherwise replay the claims of delivered heights and fill the quota.
func (s *state) getSignedGeneration(proposerIndex int) uint64 {
	generation := s.proposers[proposerIndex].generation
	if s.link.Profile.To.HasRulesV5() {
		generation += s.unfreezeCount
	}
	return generation
}

func (s *state) isVoid(stored claim) bool {
	return stored.generation != s.proposers[stored.proposer].generation
}

func getIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 49), prefix), index)
}

func getClaimKey(checkpoint ir.Checkpoint) []byte {
	return append(binary.BigEndian.AppendUint64(getIndexKey(prefixClaim, checkpoint.Height), uint64(checkpoint.Time)), checkpoint.Root[:]...)
}

func decodeClaim(checkpoint ir.Checkpoint, encoded []byte) claim {
	reader := wire.NewReader(encoded)
	reader.Version(version)
	stored := claim{
		checkpoint: checkpoint,
		state:      State(reader.Byte()),
		proposer:   int(reader.Byte()),
		generation: reader.Uint(),
		postedAt:   ir.ReadTime(reader),
		logIndex:   reader.Uint(),
	}
	if reader.Remaining() > 0 {
		stored.downtime = ir.Duration(reader.Uint())
	}
	return stored
}

func (s *state) loadClaim(checkpoint ir.Checkpoint) (claim, bool) {
	encoded := s.link.Store.Get(getClaimKey(checkpoint))
	if encoded == nil {
		return claim{}, false
	}
	return decodeClaim(checkpoint, encoded), true
}

func (s *state) saveClaim(stored claim) {
	encoded := append(make([]byte, 0, 24), version, byte(stored.state), byte(stored.proposer))
	encoded = wire.AppendUint(wire.AppendUint(encoded, stored.generation), stored.postedAt)
	encoded = wire.AppendUint(encoded, stored.logIndex)
	if stored.downtime > 0 {
		encoded = wire.AppendUint(encoded, stored.downtime)
	}
	s.link.Store.Set(getClaimKey(stored.checkpoint), encoded)
}

func (s *state) deleteClaim(stored claim) {
	if !s.isVoid(stored) {
		s.proposers[stored.proposer].openCount--
	}
	s.link.Store.Delete(getClaimKey(stored.checkpoint))
}

// listClaims returns up to maxCount claims with heights from first to last, inclusive.
func (s *state) listClaims(first, last uint64, maxCount int) (claims []claim) {
	// The byte after the height is the top byte of a time, which is below 0xff.
	s.link.Store.Scan(getIndexKey(prefixClaim, first), append(getIndexKey(prefixClaim, last), 0xff), func(key, value []byte) bool {
		checkpoint := ir.Checkpoint{
			Ledger: s.link.Profile.From.ID,
			Height: binary.BigEndian.Uint64(key[1:]),
			Time:   ir.Time(binary.BigEndian.Uint64(key[9:])),
			Root:   ir.Hash(key[17:]),
		}
		claims = append(claims, decodeClaim(checkpoint, value))
		return len(claims) < maxCount
	})
	return claims
}

func (s *state) isPassed(checkpoint ir.Checkpoint) bool {
	precedesRestore := checkpoint.GetIncarnation() < s.link.Profile.From.Incarnation
	return checkpoint.Height <= s.passedHeight || checkpoint == s.delivered || precedesRestore
}

func (s *state) getStatus(checkpoint ir.Checkpoint) Status {
	if s.isPassed(checkpoint) {
		return Status{State: StatePassed}
	}
	stored, ok := s.loadClaim(checkpoint)
	if !ok || s.isVoid(stored) || checkpoint.Height <= s.staleHeight && stored.logIndex < s.staleIndex {
		return Status{State: StateMissing}
	}
	stored.postedAt = max(s.link.ClockSteps.AdjustStart(stored.postedAt), s.getUptimeStart(stored))
	// The destination measures the window from checkpoint.Time. If the sender's clock is ahead, it
	// would refuse the packets of a batch that was accepted one window after postedAt.
	windowStart := max(stored.postedAt, checkpoint.Time)
	return Status{State: stored.state, Proposer: stored.proposer, MaturesAt: windowStart.Add(s.getWindow())}
}

// prefetchClaims starts to load the oldest claims, for the next sweep and the next deliveries.
func (s *state) prefetchClaims() {
	protocol.PrefetchPairs(s.link.Store, getIndexKey(prefixClaim, s.sweptHeight), []byte{prefixClaim + 1}, prefetchCount)
}

// sweepClaims deletes the false, void and unused claims that the deliveries have passed.
func (s *state) sweepClaims() {
	claims := s.listClaims(s.sweptHeight, s.delivered.Height, maxSweepCount)
	for _, stored := range claims {
		s.deleteClaim(stored)
	}
	s.sweptHeight = s.delivered.Height
	if len(claims) == maxSweepCount {
		s.sweptHeight = claims[maxSweepCount-1].checkpoint.Height
	}
}

// pruneLog deletes entries below deliveredIndex, whose windows have all passed.
func (s *state) pruneLog(deliveredIndex uint64) {
	for end := min(deliveredIndex, s.logFirst+maxPruneCount); s.logFirst < end; s.logFirst++ {
		s.link.Store.Delete(getIndexKey(prefixLog, s.logFirst))
	}
}
