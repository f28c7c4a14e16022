package verifier

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Group verifies several batches together. Of the hops whose checkpoints are connected by hash links and have the
// same signers, it verifies the signatures of the newest only, and sets the Cover of the others.
//
// A covered hop passes even if its own signatures are invalid, so a result depends on the whole group. It depends
// on nothing else but the registry: whoever needs equal results must add the same hops in the same order.
type Group struct {
	Verifier
	batches []*Batch
	// series is in the order of first use.
	series          []*series
	seriesBySigners map[signers]*series
	profiles        map[profileKey]checkedProfile
}

// signers is all that decides whose signatures a hop needs, and what they sign for a checkpoint digest.
type signers struct {
	ledger   ir.LedgerID
	protocol string
	keySets  [ir.MaxQuorumCount]*registry.KeySet
	epochs   [ir.MaxQuorumCount]uint32
}

// series has the hops with equal signers that have passed every check but that of their signatures.
type series struct{ members []member }

type member struct {
	hop    *ir.Hop
	batch  *Batch
	result *Result
}

type profileKey struct {
	link   ir.LinkID
	layout ir.QuorumLayout
}

// checkedProfile says that evidence with one profileKey has valid epochs and signer bitmaps up to validUntil.
type checkedProfile struct {
	series     *series
	profile    *registry.Profile
	threshold  int
	validUntil ir.Time
}

// NewGroup returns a group without batches.
func (v Verifier) NewGroup() *Group {
	return &Group{Verifier: v, seriesBySigners: map[signers]*series{}, profiles: map[profileKey]checkedProfile{}}
}

// NewBatch adds a batch, whose results are complete after g.Verify. From then on it is an ordinary batch.
func (g *Group) NewBatch(now ir.Time) *Batch {
	batch := g.Verifier.NewBatch(now)
	batch.group, g.batches = g, append(g.batches, batch)
	return batch
}

// addHop checks all of a coverable hop but its signatures, at the time of batch.
func (g *Group) addHop(batch *Batch, hop *ir.Hop) *Result {
	key := profileKey{link: hop.Link, layout: hop.Layout}
	checked, ok := g.profiles[key]
	var result *Result
	if ok && batch.now <= checked.validUntil && batch.checkCheckpoint(checked.profile, &hop.Checkpoint) == nil {
		result = &Result{Threshold: checked.threshold, Profile: checked.profile}
	} else {
		result = batch.checkEvidence(hop.Link, &hop.Checkpoint, hop.SignedDigest, hop.Evidence)
		if result.Err != nil {
			return result
		}
		if len(result.attestations) != int(hop.Layout.Count) { // the protocol gives the evidence another meaning
			return batch.addPending(result)
		}
		checked = g.addProfile(result)
		g.profiles[key] = checked
	}
	checked.series.members = append(checked.series.members, member{hop: hop, batch: batch, result: result})
	return result
}

func (g *Group) addProfile(result *Result) checkedProfile {
	checked := checkedProfile{profile: result.Profile, threshold: result.Threshold, validUntil: ir.Never}
	key := signers{ledger: result.Profile.From.ID, protocol: result.Profile.Link.Protocol}
	for index, attestation := range result.attestations {
		key.keySets[index], key.epochs[index] = attestation.KeySet, attestation.Quorum.Epoch
		epoch := attestation.KeySet.GetEpoch(attestation.Quorum.Epoch)
		checked.validUntil = min(checked.validUntil, cmp.Or(epoch.ValidUntil, ir.Never))
	}
	if checked.series = g.seriesBySigners[key]; checked.series == nil {
		checked.series = &series{}
		g.seriesBySigners[key], g.series = checked.series, append(g.series, checked.series)
	}
	return checked
}

// coveredRun is an anchor and the members that it covers if its signatures are valid.
type coveredRun struct {
	anchor  *Result
	cover   *ir.Cover
	members []coveredMember
}

type coveredMember struct {
	member
	// donor is nil unless the member is forwarded. Then it is the checked member whose evidence goes with it.
	donor *member
}

// Verify completes the results of all batches. It verifies each hop's signatures at most once.
func (g *Group) Verify() {
	runs := g.addAnchors()
	VerifyBatches(g.Signatures, g.batches...)
	for _, run := range runs {
		for _, covered := range run.members {
			if run.anchor.Err == nil && (covered.donor == nil || covered.donor.result.Err == nil) {
				if covered.hop.Cover = run.cover; covered.donor != nil {
					covered.hop.AdoptEvidence(g.Registry.Network(), covered.donor.hop)
				}
			} else { // A forged anchor or donor must not fail the genuine hops below it.
				covered.addOwnEvidence()
			}
		}
	}
	VerifyBatches(g.Signatures, g.batches...)
	for _, batch := range g.batches {
		batch.group = nil
	}
}

// addAnchors divides each series into runs, from its highest hop down, and adds the checks of their anchors
// and donors.
func (g *Group) addAnchors() (runs []coveredRun) {
	var builder ir.CoverBuilder
	var hops []*ir.Hop
	memberCount := 0
	for _, current := range g.series {
		memberCount += len(current.members)
	}
	covered := make([]coveredMember, 0, memberCount)
	for _, current := range g.series {
		members := slices.DeleteFunc(current.members, func(m member) bool { return m.result.isSkipped })
		slices.Reverse(members) // Hops arrive nearly in the order of their heights.
		slices.SortStableFunc(members, func(a, b member) int {
			return cmp.Compare(b.hop.Checkpoint.Height, a.hop.Checkpoint.Height)
		})
		hops = hops[:0]
		for _, m := range members {
			hops = append(hops, m.hop)
		}
		for start := 0; start < len(members); {
			cover, hopCount := builder.BuildCover(hops[start:])
			if covered = appendCovered(covered[len(covered):], members[start:start+hopCount]); len(covered) > 0 {
				runs = append(runs, coveredRun{anchor: members[start].result, cover: cover, members: covered})
			}
			start += hopCount
		}
	}
	return runs
}

// appendCovered adds the checks of the anchor run[0], and of each forwarded member that is too far below the last
// checked one. It appends the other members.
func appendCovered(covered []coveredMember, run []member) []coveredMember {
	donor := &run[0]
	donor.addOwnEvidence()
	for index := 1; index < len(run); index++ {
		switch m := &run[index]; {
		case !m.result.isForwarded:
			covered = append(covered, coveredMember{member: *m})
		case m.hop.CanAdoptEvidence(donor.hop):
			covered = append(covered, coveredMember{member: *m, donor: donor})
		default:
			donor = m
			donor.addOwnEvidence()
		}
	}
	return covered
}

func (m member) addOwnEvidence() {
	if m.result.attestations == nil {
		*m.result = *m.batch.checkEvidence(m.hop.Link, &m.hop.Checkpoint, m.hop.SignedDigest, m.hop.Evidence)
	}
	m.batch.addPending(m.result)
}
