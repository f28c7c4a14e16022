package linkstate

import (
	"fmt"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// searchTickCount is the number of ticks without a direct heartbeat from which a leader sends to all of the
// neighbour's replicas. Its followers forward heartbeats, so two leaders need not reach each other.
const searchTickCount = 3

// neighbour is a ledger with which this one has links.
type neighbour struct {
	ledger ir.LedgerID
	links  []*outboundLink

	// leader, session, isSearching and tickLevel are those of the last heartbeat, which arrived at heardAt. Before the first,
	// heardAt is when this leader began to wait for one.
	leader      string
	session     uint64
	isSearching bool
	tickLevel   byte
	heardAt     ir.Time
	// silentTickCount counts the ticks since then, and indirectTickCount those since one that no follower forwarded.
	silentTickCount, indirectTickCount int

	// sentSerial and acknowledgedSerial are of this leader's database, and receivedSerial is of the neighbour's.
	sentSerial, acknowledgedSerial, receivedSerial uint64
	// urgentSerial is that of the last advertisement that should not wait for the next tick's heartbeat.
	urgentSerial uint64
}

// outboundLink is a link to a neighbour.
type outboundLink struct {
	id ir.LinkID
	// sample is that of the last heartbeat. hasSample is set until the detector has it.
	sample    sample
	hasSample bool
	detector  detector
	// hinted is the sample of the last measureQueues.
	hinted sample
	// stoppedAt is the start of the current stop, or 0.
	stoppedAt ir.Time
	// backlogDelay is the lowest delay since an outage, or 0 once that backlog has ended.
	backlogDelay ir.Duration
}

func findNeighbour(neighbours []*neighbour, ledger ir.LedgerID) *neighbour {
	if index := slices.IndexFunc(neighbours, func(n *neighbour) bool { return n.ledger == ledger }); index >= 0 {
		return neighbours[index]
	}
	return nil
}

func (n *neighbour) findLink(id ir.LinkID) *outboundLink {
	if index := slices.IndexFunc(n.links, func(link *outboundLink) bool { return link.id == id }); index >= 0 {
		return n.links[index]
	}
	return nil
}

func (n *neighbour) isReachable() bool {
	return n.session != 0 && n.silentTickCount < unreachableTickCount
}

func (n *neighbour) countTick(hasLateEnd bool) {
	n.silentTickCount++
	n.indirectTickCount++
	for _, link := range n.links {
		if n.silentTickCount >= unreachableTickCount {
			link.detector.recordSilence()
		} else if link.hasSample {
			link.detector.hasLateEnd = hasLateEnd
			link.detector.recordSample(link.sample)
		}
		link.hasSample = false
	}
}

// sendHeartbeat includes the advertisements with a serial above afterSerial, if peer is reachable.
func (s *session) sendHeartbeat(peer *neighbour, afterSerial uint64) {
	sent := heartbeat{
		ledger: s.monitor.config.Ledger, session: s.id, isSearching: peer.indirectTickCount >= searchTickCount,
		acknowledgedSession: peer.session, acknowledgedSerial: peer.receivedSerial,
	}
	if s.registry.GetLedger(peer.ledger).HasRulesV5() { // Until then it may run a release that cannot decode a tick level.
		sent.tickLevel = s.tickLevel
	}
	if peer.isReachable() {
		sent.afterSerial, sent.lastSerial, peer.sentSerial = afterSerial, s.database.serial, s.database.serial
		sent.advertisements = s.listAdvertisements(peer, afterSerial)
	}
	for _, link := range peer.links {
		inbound := link.id.Reverse()
		sent.links = append(sent.links, linkProgress{inbound, s.gateway.GetInboundProgress(inbound, s.now)})
	}
	frame := sent.encode()
	// Each further replica costs a new leader a handshake. So until it has an answer it tries one per tick, beginning
	// with the first, which placement makes the leader.
	for index, replica := range s.registry.GetValidators(peer.ledger).Members {
		if replica == peer.leader || peer.leader == "" && index == max(peer.indirectTickCount-1, 0) || peer.isSearching || sent.isSearching {
			s.monitor.env.Send(replica, frame)
		}
	}
}

func (s *session) receiveFrame(from string, frame []byte) error {
	if frame[0] == kindHeartbeat {
		return s.receiveHeartbeat(from, frame, true)
	}
	if s.findMember(s.monitor.config.Ledger, from) < 0 {
		return fmt.Errorf("%s forwards a heartbeat, and is not a member", from)
	}
	sender, inner, err := decodeForwarded(frame)
	if err != nil {
		return err
	}
	return s.receiveHeartbeat(sender, inner, false)
}

// findMember returns the index of the replica called name among the members of ledger, or -1.
func (s *session) findMember(ledger ir.LedgerID, name string) int {
	return slices.Index(s.registry.GetValidators(ledger).Members, name)
}

func (s *session) receiveHeartbeat(from string, frame []byte, isDirect bool) error {
	received, err := decodeHeartbeat(frame)
	if err != nil {
		return err
	}
	peer := findNeighbour(s.neighbours, received.ledger)
	if peer == nil || s.findMember(peer.ledger, from) < 0 {
		return fmt.Errorf("the heartbeat's ledger %d is not a neighbour with the replica %s", received.ledger, from)
	}
	isNewSession := received.session != peer.session
	if isNewSession {
		peer.sentSerial, peer.acknowledgedSerial, peer.receivedSerial = 0, 0, 0
	}
	peer.leader, peer.session, peer.isSearching = from, received.session, received.isSearching
	peer.heardAt, peer.silentTickCount, peer.tickLevel = s.now, 0, received.tickLevel
	if isDirect {
		peer.indirectTickCount = 0
	}
	if received.acknowledgedSession == s.id {
		peer.acknowledgedSerial = min(received.acknowledgedSerial, s.database.serial)
	}
	for _, progress := range received.links {
		if link := peer.findLink(progress.link); link != nil {
			link.sample, link.hasSample = s.measureLink(progress), true
		}
	}
	isComplete, err := s.acceptAdvertisements(received.advertisements)
	if isComplete && received.afterSerial <= peer.receivedSerial {
		peer.receivedSerial = max(peer.receivedSerial, received.lastSerial)
	}
	if isNewSession {
		s.sendHeartbeat(peer, 0)
		s.monitor.RecordNeighbourLeader(peer.ledger, from)
	}
	return err
}

// measureLink compares the receiver's progress with the outbox.
func (s *session) measureLink(progress linkProgress) sample {
	profile := s.registry.GetProfile(progress.link)
	measureQueue := func(sequence uint64) queueSample {
		head := queueSample{position: sequence}
		if batchTime := s.gateway.GetNextBatchTime(progress.link, sequence); batchTime != 0 {
			head.delay = max(s.now.Sub(batchTime)-profile.From.FinalityDelay, 1)
		}
		if head.delay >= maxNormalDelay {
			head.count = s.gateway.FindLastBatch(progress.link, math.MaxUint64) - sequence
		}
		return head
	}
	if profile.Link.ChallengeWindow == 0 {
		return sample{deliveryQueue: measureQueue(progress.Sequence)}
	}
	// ClaimedHeight can be below a batch that is admitted and not final, which would seem to have lacked a claim for a window.
	return sample{
		deliveryQueue: {position: progress.Sequence, delay: progress.Overdue},
		claimQueue:    measureQueue(max(s.gateway.FindLastBatch(progress.link, progress.ClaimedHeight), progress.Sequence)),
	}
}

// acceptAdvertisements stores those that are new and valid. isComplete is false if a later revision of the registry
// may make another one valid, so that the neighbour must repeat it.
func (s *session) acceptAdvertisements(received []*advertisement) (isComplete bool, err error) {
	isComplete = true
	for _, candidate := range received {
		if !s.database.isNew(candidate) {
			continue
		}
		if epoch := candidate.findEpoch(s.registry); epoch == nil {
			isComplete = false
		} else if invalid := candidate.verify(s.registry.Network(), epoch, s.monitor.config.Signatures, s.now); invalid != nil {
			err = invalid
		} else {
			s.addAdvertisement(candidate)
			s.acceptHints(candidate)
			s.scheduleFlush()
		}
	}
	return isComplete, err
}
