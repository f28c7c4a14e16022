package forge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ErrNotApplicable means that the material or the registry lacks what an attack needs.
var ErrNotApplicable = errors.New("the attack does not apply")

// Material is the genuine evidence from which attacks are built.
type Material struct {
	// Genuine is a delivery on the last link of its first packet's path, with its evidence.
	Genuine *ir.Delivery
	// Other is the same for another attempt of that message over the same path. Only splices need it.
	Other *ir.Delivery
	// Position, unless zero, replaces that of Genuine in deliveries that the attacker signs. A
	// running receiver needs the link's next sequence, and a height and time after Genuine's.
	Position Position
}

// Attack is one way to forge a delivery on the last link of a path.
type Attack struct {
	Name string
	// MinHops is the shortest path on which the attack is possible.
	MinHops int
	// NeedsKeys says that the attacker holds all keys of the last link and of its sender's
	// validators. Otherwise the attacker is a relayer without keys.
	NeedsKeys bool
	// Code is the expected refusal.
	Code ir.Code
	// IsReplay says that the evidence is valid. Submitted after Material.Genuine, it is refused by
	// the receiver's cursor or replay state and not by the chain checker.
	IsReplay bool
	// IsCoverable says that only the signatures or the cover path of a genuine upstream hop are invalid. If that hop
	// is linked, a verifier.Group that has a cover of it accepts the message.
	IsCoverable bool
	// NeedsLinks says that the attack applies only if the first hop has a linked checkpoint.
	NeedsLinks bool

	mutate func(*draft) error
}

// FindAttack returns the attack called name.
func FindAttack(name string) (Attack, bool) {
	attacks := ListAttacks()
	if index := slices.IndexFunc(attacks, func(attack Attack) bool { return attack.Name == name }); index >= 0 {
		return attacks[index], true
	}
	return Attack{}, false
}

// draft is a delivery that an attack is changing.
type draft struct {
	Forge
	material Material
	profile  *registry.Profile
	delivery ir.Delivery
	// bundle holds the genuine delivery's first packet, with its upstream hops.
	bundle ir.RawBundle
	header ir.Header
	// sign makes the last link's quorums.
	sign signFunc
}

func (d *draft) getPacket() *ir.RawPacket { return &d.bundle.Packets[0] }

// extractPacket returns a private copy of the first packet of delivery.
func (f Forge) extractPacket(delivery *ir.Delivery) (ir.RawBundle, error) {
	packets, err := ir.DecodeBundle(f.Registry.Network(), delivery.Body)
	if err != nil {
		return ir.RawBundle{}, err
	}
	return ir.DecodeRawBundle(ir.EncodeBundle(packets[:1]))
}

// BuildAttack returns the forged delivery, or an error that wraps ErrNotApplicable.
func (f Forge) BuildAttack(attack Attack, material Material) (_ *ir.Delivery, err error) {
	d := &draft{Forge: f, material: material, delivery: *material.Genuine, sign: f.SignQuorum}
	d.delivery.Evidence, d.delivery.Proof, d.delivery.Body = bytes.Clone(d.delivery.Evidence), bytes.Clone(d.delivery.Proof), bytes.Clone(d.delivery.Body)
	if d.profile, err = f.getProfile(d.delivery.Link); err != nil {
		return nil, err
	}
	if d.delivery.Checkpoint, err = d.delivery.ComputeCheckpoint(); err != nil {
		return nil, err
	}
	if d.bundle, err = f.extractPacket(material.Genuine); err != nil {
		return nil, err
	}
	if d.header, err = ir.DecodeHeader(d.getPacket().Header); err != nil {
		return nil, err
	}
	if hopCount := len(d.bundle.Hops) + 1; hopCount < attack.MinHops {
		return nil, fmt.Errorf("%w: %s needs %d hops, the path has %d", ErrNotApplicable, attack.Name, attack.MinHops, hopCount)
	}
	if attack.NeedsLinks && removeCoverPath(d.bundle.Hops[0].Proof)[0] != prefixAncestry {
		return nil, fmt.Errorf("%w: %s needs a linked checkpoint, of rules version 4", ErrNotApplicable, attack.Name)
	}
	if position := material.Position; attack.NeedsKeys && position != (Position{}) {
		d.delivery.Sequence = position.Sequence
		d.delivery.Checkpoint.Height = position.Height
		d.delivery.Checkpoint.Time = position.Time
		if len(d.bundle.Hops) > 0 {
			d.bundle.Hops[len(d.bundle.Hops)-1].ReceivedAt = position.Time
		}
	}
	err = attack.mutate(d)
	if err == nil && attack.NeedsKeys {
		d.rebuildBody()
		err = d.signDelivery()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", attack.Name, err)
	}
	return &d.delivery, nil
}

// rebuildBody puts the bundle into the delivery, with every hash link and root recomputed.
func (d *draft) rebuildBody() {
	for index := range d.bundle.Packets {
		d.bundle.Packets[index].Header = d.header.Append(nil)
	}
	d.delivery.Body = d.bundle.Encode()
	// A malformed bundle has no leaves, and keeps the genuine PacketsRoot.
	if packets, err := ir.DecodeBundle(d.Registry.Network(), d.delivery.Body); err == nil {
		d.delivery.PacketsRoot = ir.NewDeliveries(d.delivery.Link, d.delivery.Sequence, packets)[0].PacketsRoot
	}
	checkpoint := d.delivery.Checkpoint
	var chain *ir.Chain
	if d.material.Genuine.IsLinked() {
		chain = new(ir.Chain)
	}
	chain.Seal(&checkpoint, []*ir.Delivery{&d.delivery}, nil)
}

func (d *draft) signDelivery() (err error) {
	d.delivery.Evidence, err = buildEvidence(d.profile, d.delivery.Checkpoint.Hash(d.Registry.Network()), d.sign)
	return err
}
