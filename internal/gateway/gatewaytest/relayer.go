package gatewaytest

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// relayBackoff follows a refused delivery, and is the interval between a link's cursor transactions.
const relayBackoff ir.Duration = 500

// Link is the relayer's script for one direction of a link.
type Link struct {
	ID ir.LinkID
	// IsCut stops the link's batches, claims and cursors.
	IsCut bool
	// Delay is the time from a batch's block until it may be relayed.
	Delay ir.Duration
	// Filter, if set, makes the sender faulty: it seals its batches again with only the accepted packets.
	Filter func(*ir.Packet) bool
	// Replay, if set with Filter, returns earlier packets that the faulty sender appends to a batch.
	Replay func() []*ir.Packet

	// queue holds the batches after the receiver's final cursor, as they are relayed.
	queue                           []queuedBatch
	relayAt, releaseAt, heartbeatAt ir.Time
	// stoppedAt is when the link stopped, or 0, and report the report of that stop.
	stoppedAt ir.Time
	report    ir.LinkReport
}

type queuedBatch struct {
	delivery  *ir.Delivery
	maturesAt ir.Time
}

// GetLink returns the script of the first registered link between two ledgers, in that direction.
func (n *Network) GetLink(from, to string) *Link {
	n.t.Helper()
	for _, profile := range n.Registry.GetOutbound(n.GetLedger(from).ID) {
		if profile.To.Name == to {
			return n.GetLinkByID(profile.ID)
		}
	}
	n.t.Fatalf("no link leads from %s to %s", from, to)
	return nil
}

// GetLinkByID returns the script of a registered link or a settlement link.
func (n *Network) GetLinkByID(id ir.LinkID) *Link {
	if n.links[id] == nil {
		n.links[id] = &Link{ID: id}
	}
	return n.links[id]
}

// ReadDelivery returns a batch of an outbox with its evidence.
func (n *Network) ReadDelivery(link ir.LinkID, sequence uint64) *ir.Delivery {
	delivery := n.readBatch(link, sequence)
	n.addEvidence(delivery)
	return delivery
}

func (n *Network) readBatch(link ir.LinkID, sequence uint64) *ir.Delivery {
	sender := n.Ledgers[n.Registry.GetProfile(link).From.ID-1]
	delivery, err := ir.DecodeDelivery(sender.ReadBatch(link, sequence))
	n.check(err)
	delivery.Checkpoint, err = delivery.ComputeCheckpoint()
	n.check(err)
	if _, ok := sender.Endorse(delivery.Checkpoint.Encode()); !ok {
		n.t.Fatalf("the sender does not endorse the checkpoint of batch %d on link %d", sequence, link)
	}
	return delivery
}

func (n *Network) addEvidence(delivery *ir.Delivery) {
	var err error
	delivery.Evidence, err = n.SignCheckpoint(delivery.Link, delivery.Checkpoint)
	n.check(err)
}

// ReplaceBody returns an authentic copy of delivery with another body, as a faulty sender makes it.
func (n *Network) ReplaceBody(delivery ir.Delivery, body []byte) *ir.Delivery {
	if packets, err := ir.DecodeBundle(n.Registry.Network(), body); err == nil && !slices.ContainsFunc(packets, func(p *ir.Packet) bool {
		return len(p.Hops()) == ir.MaxHops
	}) {
		position := forge.Position{Sequence: delivery.Sequence, Height: delivery.Checkpoint.Height, Time: delivery.Checkpoint.Time}
		sealed, err := n.Deliver(delivery.Link, position, packets...)
		n.check(err)
		return sealed
	}
	checkpoint := delivery.Checkpoint
	delivery.Body = body
	ir.SealCheckpoint(&checkpoint, []*ir.Delivery{&delivery}, nil)
	n.addEvidence(&delivery)
	return &delivery
}

func (n *Network) rewriteBatch(delivery *ir.Delivery, link *Link) *ir.Delivery {
	packets, err := ir.DecodeBundle(n.Registry.Network(), delivery.Body)
	n.check(err)
	packets = slices.DeleteFunc(packets, func(packet *ir.Packet) bool { return !link.Filter(packet) })
	if link.Replay != nil {
		packets = append(packets, link.Replay()...)
	}
	return n.ReplaceBody(*delivery, ir.EncodeBundle(packets))
}

func (n *Network) relayOutboxes(sender *Ledger) {
	for _, outbox := range sender.ListOutboxes() {
		link := n.GetLinkByID(outbox.Link)
		profile := sender.GetRegistry().GetProfile(outbox.Link)
		if receiver := n.Ledgers[profile.To.ID-1]; !link.IsCut && !receiver.IsDown {
			inbound := receiver.GetInbound(link.ID)
			if inbound.Final+1 < outbox.First {
				n.relayOutboxStart(link, sender, receiver, outbox.First)
				continue
			}
			n.fillQueue(link, receiver, outbox, inbound.Final)
			n.postHeartbeat(link, receiver)
			n.deliverQueue(link, receiver, inbound.Admitted)
			if inbound.Final >= outbox.First && link.releaseAt <= n.Now {
				cursor := ir.Cursor{Link: link.ID, Sequence: inbound.Final}
				_ = sender.Submit((&ir.CursorTransaction{
					Cursor:      cursor,
					Certificate: receiver.certify(cursor),
				}).Encode(), nil) // a refused cursor is sent again
				link.releaseAt = n.Now.Add(relayBackoff + profile.From.FinalityDelay)
			}
		}
	}
}

func (n *Network) relayOutboxStart(link *Link, sender, receiver *Ledger, first uint64) {
	link.queue = nil
	if link.releaseAt <= n.Now {
		start := ir.OutboxStart{Link: link.ID, Sequence: first}
		_ = receiver.Submit((&ir.SkipTransaction{
			Start:       start,
			Certificate: sender.certify(start),
		}).Encode(), nil) // a refused start is sent again
		link.releaseAt = n.Now.Add(relayBackoff)
	}
}

// getNextRelayTime returns a time before which relayOutboxes does nothing for sender, unless a block is applied.
func (n *Network) getNextRelayTime(sender *Ledger) ir.Time {
	next := ir.Never
	for _, outbox := range sender.ListOutboxes() {
		link := n.GetLinkByID(outbox.Link)
		profile := sender.GetRegistry().GetProfile(outbox.Link)
		switch {
		case link.IsCut || n.Ledgers[profile.To.ID-1].IsDown:
		case uint64(len(link.queue)) != outbox.Next-outbox.First || link.queue[0].delivery.Sequence != outbox.First:
			return n.Now
		default:
			next = min(next, link.queue[0].maturesAt)
			if profile.Link.ChallengeWindow > 0 {
				next = min(next, link.heartbeatAt)
			}
		}
	}
	return next
}

// fillQueue reads the new batches of an outbox, and claims them if the link has a window.
func (n *Network) fillQueue(link *Link, receiver *Ledger, outbox linkquery.Outbox, cursor uint64) {
	for len(link.queue) > 0 && link.queue[0].delivery.Sequence <= cursor {
		link.queue = link.queue[1:]
	}
	profile := n.Registry.GetProfile(link.ID)
	for sequence := cursor + 1 + uint64(len(link.queue)); sequence < outbox.Next; sequence++ {
		batch := queuedBatch{delivery: n.readBatch(link.ID, sequence)}
		if link.Filter != nil {
			batch.delivery = n.rewriteBatch(batch.delivery, link)
		}
		if window := profile.Link.ChallengeWindow; window > 0 {
			n.postClaim(receiver, profile, batch.delivery.Checkpoint)
			batch.maturesAt = n.Now.Add(window)
		}
		link.queue = append(link.queue, batch)
	}
}

func (n *Network) postClaim(receiver *Ledger, profile *registry.Profile, checkpoint ir.Checkpoint) {
	encoded, refusal := receiver.QueryProtocol(profile.ID, optimistic.EncodeStatusQuery(nil))
	if refusal != nil {
		return // the receiver would refuse the claim too
	}
	status, err := optimistic.DecodeStatusResponse(encoded, len(profile.KeySets[optimistic.RoleProposer].Members), 0)
	n.check(err)
	claim := optimistic.NewClaim(status.Proposers[0].Generation, []ir.Checkpoint{checkpoint})
	signer, err := n.SignQuorum(profile.KeySets[optimistic.RoleProposer], claim.Hash(n.Registry.Network(), profile.ID))
	n.check(err)
	_ = receiver.Submit((&ir.ProtocolTransaction{Link: profile.ID, Body: claim.Encode(signer)}).Encode(), nil) // batches may share a claim
}

// postHeartbeat keeps the windows of link running, as its watchers do.
func (n *Network) postHeartbeat(link *Link, receiver *Ledger) {
	profile := n.Registry.GetProfile(link.ID)
	if profile.Link.ChallengeWindow == 0 || n.Now < link.heartbeatAt {
		return
	}
	link.heartbeatAt = n.Now.Add(2 * optimistic.GetHeartbeatInterval(profile))
	if !receiver.GetRegistry().GetLedger(receiver.ID).HasRulesV3() {
		return
	}
	heartbeat, keySet := optimistic.NewHeartbeat(), profile.KeySets[optimistic.RoleWatcher]
	signed, err := n.Keyring.Sign(keySet.GetEpoch(keySet.Active).Keys[0], heartbeat.Hash(n.Registry.Network(), link.ID))
	n.check(err)
	signer := ir.Quorum{Epoch: keySet.Active}
	signer.Add(0, signed)
	transaction := ir.ProtocolTransaction{Link: link.ID, Body: heartbeat.Encode(signer)}
	_ = receiver.Submit(transaction.Encode(), nil) // it is refused if it is not due
}

func (n *Network) deliverQueue(link *Link, receiver *Ledger, admitted uint64) {
	for _, batch := range link.queue {
		if batch.delivery.Sequence <= admitted {
			continue
		}
		if max(link.relayAt, batch.maturesAt, batch.delivery.Checkpoint.Time.Add(link.Delay)) > n.Now {
			return
		}
		n.addEvidence(batch.delivery)
		if receiver.Submit(batch.delivery.Encode(), nil) != nil {
			link.relayAt = n.Now.Add(relayBackoff)
			return
		}
	}
}
