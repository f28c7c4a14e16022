package audit

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// pageSize is the number of consecutive sequences that are allocated and released together.
const pageSize = 64

// streamCacheSize is the size of the direct-mapped cache of Auditor.streams. Up to 64 ledgers have no collision.
const streamCacheSize = 64 * 64

type flags uint16

const (
	// The client reported the message saved, or saw its outcome.
	flagReported flags = 1 << iota
	flagObserved
	// The event of that name was recorded.
	flagSaved
	flagDecided
	flagSettled
	// flagUnique is the negation of Send.Ambiguous.
	flagUnique
	// flagAfterCut marks a message with an event that was recorded after MarkCut.
	flagAfterCut
	// flagHasDetail marks a message whose detail is in use, and flagReleased one whose detail was.
	flagHasDetail
	flagReleased
	// flagClaimUnread marks a message with a hop whose claim may be in an unread part of a log.
	flagClaimUnread
	// flagOtherDecided marks an ID under which the destination decided another message than the source saved.
	flagOtherDecided
	// The source or a client has ir.VerdictIDConflict, or has taken the destination's verdict as the message's.
	flagConflict
	flagAttributed
	// The event OutcomeUnknown or Resolved was recorded.
	flagUnknown
	flagResolved
	// flagSentAfterRestore marks a message of which a ledger has sent an attempt after its restore.
	flagSentAfterRestore
)

// shortTime is the low 32 bits of a time. Differences are exact up to 24 days.
type shortTime uint32

func newShortTime(time ir.Time) shortTime { return shortTime(time) }

func (t shortTime) sub(earlier shortTime) ir.Duration { return ir.Duration(int32(t - earlier)) }

// summary is what the audit keeps of a message for the whole run. content and the times hold the
// client's value until the ledger's event replaces it.
type summary struct {
	content                event.Fingerprint
	saveTime, decisionTime shortTime
	flags                  flags
	verdict                ir.Verdict
}

// has reports whether any flag of mask is set.
func (s *summary) has(mask flags) bool { return s.flags&mask != 0 }

// detail is what the audit keeps of a message until it is settled.
type detail struct {
	header             uint64
	savedAt, settledAt ir.Time
	first              journey
}

type page struct {
	details     *[pageSize]detail
	detailCount int
	summaries   [pageSize]summary
}

type numberedPage struct {
	number uint64
	page   *page
}

type stream struct {
	key ir.Stream
	// recentPages is a direct-mapped cache of pages.
	recentPages           [4]numberedPage
	pages                 map[uint64]*page
	channels              map[channelKey]*channel
	firstSaved, lastSaved uint64
	// incarnationEnds has the last saved sequence of each earlier incarnation.
	incarnationEnds []uint64
	// advancedTo is the sequence of the last Advanced event.
	advancedTo uint64
	// sourceGapCount is the gap count of the source's log at lastSaved. firstAfterGap is the first
	// sequence that was saved after the latest of those gaps.
	sourceGapCount int
	firstAfterGap  uint64
	// refused and unknown count, by content, the sends that got no ID.
	refused, unknown map[event.Fingerprint]uint32
}

// message is a handle to one message's records.
type message struct {
	*summary
	id     ir.MessageID
	stream *stream
	page   *page
}

func (a *Auditor) getStream(key ir.Stream) *stream {
	cached := &a.recentStreams[(uint(key.Source)*64+uint(key.Destination))%streamCacheSize]
	if *cached != nil && (*cached).key == key {
		return *cached
	}
	s := a.streams[key]
	if s == nil {
		s = &stream{
			key: key, pages: map[uint64]*page{}, channels: map[channelKey]*channel{},
			refused: map[event.Fingerprint]uint32{}, unknown: map[event.Fingerprint]uint32{},
		}
		a.streams[key] = s
	}
	*cached = s
	return s
}

func (s *stream) getPage(number uint64) *page {
	cached := &s.recentPages[number%uint64(len(s.recentPages))]
	if cached.page == nil || cached.number != number {
		if *cached = (numberedPage{number: number, page: s.pages[number]}); cached.page == nil {
			cached.page = &page{}
			s.pages[number] = cached.page
		}
	}
	return cached.page
}

func (a *Auditor) getMessage(id ir.MessageID) message {
	s := a.getStream(id.Stream)
	p := s.getPage(id.Sequence / pageSize)
	return message{summary: &p.summaries[id.Sequence%pageSize], id: id, stream: s, page: p}
}

// getDetail returns the detail of a message without flagReleased, allocating it if necessary.
func (a *Auditor) getDetail(m message) *detail {
	if !m.has(flagHasDetail) {
		m.flags |= flagHasDetail
		m.page.detailCount++
		if m.page.details == nil {
			m.page.details = a.detailPool.Get().(*[pageSize]detail)
		}
	}
	return &m.page.details[m.id.Sequence%pageSize]
}

// releaseDetail frees the detail of a saved, decided and settled message. An incomplete first
// attempt moves to Auditor.journeys, since its events may still arrive.
func (a *Auditor) releaseDetail(m message) {
	const required = flagSaved | flagDecided | flagSettled | flagHasDetail
	if m.flags&required != required {
		return
	}
	released := a.getDetail(m)
	if !a.isComplete(&released.first) {
		a.journeys[attemptKey{id: m.id, number: 1}] = new(released.first)
	}
	*released = detail{}
	m.flags = m.flags&^flagHasDetail | flagReleased
	m.page.detailCount--
	if m.page.detailCount == 0 {
		a.detailPool.Put(m.page.details)
		m.page.details = nil
	}
}

// hashSeed keys hashes that are compared only within this process.
var hashSeed = maphash.MakeSeed()

func hashHeader(description *event.Message) uint64 { return maphash.Comparable(hashSeed, *description) }

// hashContent hashes the part of a message that its client chose.
func hashContent(description *event.Message, ordered bool, timeout ir.Duration) (content event.Fingerprint) {
	chosen := *description
	chosen.Deadline = ir.Time(timeout)
	chosen.ChannelSequence = 0
	if ordered {
		chosen.ChannelSequence = 1
	}
	binary.LittleEndian.PutUint64(content[:], hashHeader(&chosen))
	return content
}
