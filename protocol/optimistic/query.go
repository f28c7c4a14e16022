package optimistic

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// The second byte of a query.
const (
	queryStatus = 1 + iota
	queryLog
	queryWatch
)

// logPageSize is the number of claims after which a log page takes no further entry.
const logPageSize = 512

// State is the state of the claim of one checkpoint.
type State uint8

// States of a claim.
const (
	// StateMissing means that there is no claim, or only that of a proposer who was removed since.
	StateMissing State = iota
	StateStanding
	StateChallenged
	// StateCertified means that the sender's certificate answered a challenge.
	StateCertified
	// StatePassed means that a batch of this or a greater height is delivered.
	StatePassed
)

// IsValid reports whether the claim allows a delivery once its window has passed.
func (s State) IsValid() bool { return s == StateStanding || s == StateCertified }

// Status describes the claim of one checkpoint.
type Status struct {
	State State
	// Proposer is the member index of the claim's proposer.
	Proposer  int
	MaturesAt ir.Time
}

// Proposer describes one member of a link's proposer key set.
type Proposer struct {
	// Generation is the one that the member's claims must have.
	Generation uint64
	IsRemoved  bool
}

// StatusResponse answers EncodeStatusQuery.
type StatusResponse struct {
	Proposers []Proposer
	// Claims has one element per checkpoint of the query.
	Claims []Status
}

// LogPage answers EncodeLogQuery and EncodeWatchQuery.
type LogPage struct {
	// Next is the index from which to continue, and End the index of the next entry to be written.
	Next, End uint64
	Claims    []ir.Checkpoint
	// EntrySizes has the number of Claims in each of the page's entries, the last of which precedes Next.
	EntrySizes []int
	// HeartbeatDueAt is the block time from which the link needs a heartbeat, or 0. Only a watch query sets it.
	HeartbeatDueAt ir.Time
}

// EncodeStatusQuery asks for the proposers and for the claims of up to MaxCheckpoints checkpoints.
func EncodeStatusQuery(checkpoints []ir.Checkpoint) []byte {
	return appendCheckpoints([]byte{version, queryStatus}, checkpoints)
}

// EncodeLogQuery asks for the claimed checkpoints in the order of their transactions, from the
// transaction with index on.
func EncodeLogQuery(index uint64) []byte { return wire.AppendUint([]byte{version, queryLog}, index) }

// EncodeWatchQuery is EncodeLogQuery for a receiver with rules version 3. It also asks when a heartbeat is due.
func EncodeWatchQuery(index uint64) []byte {
	return wire.AppendUint([]byte{version, queryWatch}, index)
}

// Query implements protocol.Protocol.
func (Protocol) Query(link *protocol.Link, request []byte) (response []byte, _ *ir.Error) {
	reader := wire.NewReader(request)
	reader.Version(version)
	switch kind := reader.Byte(); kind {
	case queryStatus:
		response = loadState(link).encodeStatuses(readCheckpoints(reader))
	case queryLog:
		response = loadState(link).encodeLogPage(reader.Uint())
	case queryWatch:
		current := loadState(link)
		response = append(wire.AppendUint(nil, current.getHeartbeatDueAt()), current.encodeLogPage(reader.Uint())...)
	default:
		reader.Fail("unknown kind %d", kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "optimistic query: %v", err)
	}
	return response, nil
}

func (s *state) encodeStatuses(checkpoints []ir.Checkpoint) []byte {
	response := []byte{version}
	for index := range s.proposers {
		response = wire.AppendBool(wire.AppendUint(response, s.getSignedGeneration(index)), s.isRemoved(index))
	}
	finalLink := *s.link
	finalLink.Store = protocol.GetFinalStore(s.link.Store)
	final := loadState(&finalLink)
	for _, checkpoint := range checkpoints {
		status := s.getStatus(checkpoint)
		if final.isPassed(checkpoint) {
			status = Status{State: StatePassed}
		}
		// A claim's own time may be ir.MaxTime, and a reader refuses a greater one.
		maturesAt := min(status.MaturesAt, ir.MaxTime)
		response = wire.AppendUint(append(response, byte(status.State), byte(status.Proposer)), maturesAt)
	}
	return response
}

// DecodeStatusResponse decodes the response to a status query of checkpointCount checkpoints on a
// link with proposerCount proposers.
func DecodeStatusResponse(encoded []byte, proposerCount, checkpointCount int) (StatusResponse, error) {
	reader := wire.NewReader(encoded)
	reader.Version(version)
	response := StatusResponse{Proposers: make([]Proposer, proposerCount), Claims: make([]Status, checkpointCount)}
	for index := range response.Proposers {
		response.Proposers[index] = Proposer{Generation: reader.Uint(), IsRemoved: reader.Bool()}
	}
	for index := range response.Claims {
		response.Claims[index] = Status{
			State:     State(reader.Bounded(uint64(StatePassed))),
			Proposer:  int(reader.Byte()),
			MaturesAt: ir.ReadTime(reader),
		}
	}
	return response, reader.Finish()
}

func (s *state) encodeLogPage(index uint64) []byte {
	var entries []byte
	index = min(max(index, s.logFirst, s.revokedLogEnd), s.logNext)
	// A reader that repeats its last entry must get a further one.
	minEnd := index + 2
	for claimCount := 0; index < s.logNext && (claimCount < logPageSize || index < minEnd); index++ {
		reader := wire.NewReader(s.link.Store.Get(getIndexKey(prefixLog, index)))
		reader.Version(version)
		entry := reader.Rest()
		claimCount += int(wire.NewReader(entry).Uint())
		entries = append(entries, entry...)
	}
	return append(wire.AppendUint(wire.AppendUint([]byte{version}, index), s.logNext), entries...)
}

// DecodeLogPage decodes the response to a log query.
func DecodeLogPage(encoded []byte) (LogPage, error) {
	reader := wire.NewReader(encoded)
	reader.Version(version)
	page := LogPage{Next: reader.Uint(), End: reader.Uint()}
	for reader.Remaining() > 0 {
		entry := readCheckpoints(reader)
		page.Claims, page.EntrySizes = append(page.Claims, entry...), append(page.EntrySizes, len(entry))
	}
	return page, reader.Finish()
}

// DecodeWatchPage decodes the response to a watch query.
func DecodeWatchPage(encoded []byte) (LogPage, error) {
	reader := wire.NewReader(encoded)
	dueAt := ir.ReadTime(reader)
	page, err := DecodeLogPage(reader.Rest())
	page.HeartbeatDueAt = dueAt
	return page, cmp.Or(reader.Finish(), err)
}
