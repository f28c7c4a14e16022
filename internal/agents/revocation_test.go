package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// isSigned reports whether role's key set signs checkpoint for a new relayer that shows it certificate.
func (f *fixture) isSigned(role string, checkpoint ir.Checkpoint, certificate ir.Quorum) bool {
	f.t.Helper()
	_, isSigned := f.collectSignatures(role, checkpoint, certificate)
	return isSigned
}

func (f *fixture) collectSignatures(role string, checkpoint ir.Checkpoint, certificate ir.Quorum) (ir.Quorum, bool) {
	f.t.Helper()
	const name = "requester"
	var quorum ir.Quorum
	var host *agent.Host
	f.World.Start(name, func(env actor.Environment) actor.Actor {
		host = agent.NewHost(env, agent.Config{Registry: f.Registry})
		return host
	})
	defer f.World.Crash(name)
	request := agent.SignatureRequest{
		Role: role, KeySet: f.profile.KeySets[role], Checkpoint: checkpoint, Certificate: certificate,
	}
	var isDone, isSigned bool
	f.World.Post(name, func() {
		host.CollectSignatures(request, func(signed ir.Quorum, err *ir.Error) {
			quorum, isDone, isSigned = signed, true, err == nil
		})
	})
	f.waitUntil(5*time.Second, "the collection ends", func() bool { return isDone })
	return quorum, isSigned
}

// showForgery makes role's members verify a checkpoint in the far future that the source's first keys certify.
func (f *fixture) showForgery(role string) (ir.Checkpoint, ir.Quorum) {
	f.t.Helper()
	forged := ir.Checkpoint{Ledger: source, Height: 1 << 30, Time: f.getTime().Add(1000 * ir.Hour)}
	validators := f.profile.Validators
	certificate := f.sign(validators, validators.Epochs[0].Threshold, forged.Hash(f.Registry.Network()))
	if !f.isSigned(role, forged, certificate) || !f.isSigned(role, forged, ir.Quorum{}) {
		f.t.Fatal("the signers did not cache a checkpoint with a valid certificate")
	}
	return forged, certificate
}

// replaceValidatorKeys activates new keys of the source. A gracePeriod of 0 revokes the first keys.
func (f *fixture) replaceValidatorKeys(gracePeriod ir.Duration) {
	f.t.Helper()
	keySet := *f.profile.Validators
	first := keySet.Epochs[0]
	second := registry.Epoch{Threshold: first.Threshold}
	for index, member := range keySet.Members {
		key := signature.NewPrivateKey(signature.Seed{1, byte(index)})
		second.Keys = append(second.Keys, f.ProcessKeys[member].Add(key))
	}
	if first.Revoked = gracePeriod == 0; !first.Revoked {
		first.ValidUntil = f.getTime().Add(gracePeriod)
	}
	keySet.Epochs, keySet.Active = []registry.Epoch{first, second}, 2
	f.revise(registry.Records{KeySets: []registry.KeySet{keySet}}, source, destination)
}

func TestSignersRefuseCheckpointOfEndedValidatorEpoch(t *testing.T) {
	endings := map[string]func(f *fixture, signers []string){
		"revocation": func(f *fixture, _ []string) {
			f.replaceValidatorKeys(0)
			f.World.RunFor(5 * time.Second)
		},
		"end of the grace period with slow clocks": func(f *fixture, signers []string) {
			for _, name := range signers {
				f.World.SetClockOffset(name, -time.Hour)
			}
			f.replaceValidatorKeys(20 * ir.Second)
			f.World.RunFor(20 * time.Second)
		},
		"revocation during a partition": func(f *fixture, signers []string) {
			replicas := slices.Concat(f.profile.Validators.Members, f.Registry.GetValidators(destination).Members)
			f.World.Partition(signers, replicas)
			f.replaceValidatorKeys(0)
			f.World.RunFor(10 * time.Second)
		},
		"revocation during a pause with queued publications": func(f *fixture, signers []string) {
			for _, name := range signers {
				f.World.Pause(name)
			}
			f.send(2 * time.Second)
			replicas := slices.Concat(f.profile.Validators.Members, f.Registry.GetValidators(destination).Members)
			// A partition would also drop the queued frames.
			f.World.Filter = func(from, to string, _ []byte) bool {
				return !slices.Contains(replicas, from) || !slices.Contains(signers, to)
			}
			f.replaceValidatorKeys(0)
			f.World.RunFor(10 * time.Second)
			for _, name := range signers {
				f.World.Resume(name)
			}
		},
		"revocation during an outage": func(f *fixture, signers []string) {
			for _, name := range signers {
				f.World.Crash(name)
			}
			f.replaceValidatorKeys(0)
			for _, name := range signers {
				f.Start(name)
			}
		},
	}
	protocolsByRole := map[string]string{
		committee.RoleAttestor: committee.Name, optimistic.RoleProposer: optimistic.Name,
		optimistic.RoleWatcher: optimistic.Name,
	}
	for role, protocolName := range protocolsByRole {
		for name, endEpoch := range endings {
			t.Run(role+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, protocolName, ir.Second)
				forged, certificate := f.showForgery(role)
				endEpoch(f, f.profile.KeySets[role].Members)
				if f.isSigned(role, forged, certificate) || f.isSigned(role, forged, ir.Quorum{}) {
					t.Fatal("the forged checkpoint is signed")
				}
				f.World.Heal()
				f.World.Filter = nil
				f.send(time.Second)
				f.waitForExecution(10 * time.Second)
			})
		}
	}
}

func TestWatchersChallengeClaimOnceItsCertificateIsRevoked(t *testing.T) {
	f := newFixture(t, optimistic.Name, ir.Minute)
	watchers := f.profile.KeySets[optimistic.RoleWatcher]
	for _, name := range watchers.Members[watchers.Epochs[0].Threshold:] {
		f.World.Crash(name)
	}
	forged, _ := f.showForgery(optimistic.RoleWatcher)
	f.submitAsFirstMember(optimistic.RoleProposer, optimistic.NewClaim(0, []ir.Checkpoint{forged}))
	if f.World.RunFor(5 * time.Second); f.getCounter("challenges") != 0 {
		t.Fatal("the claim is challenged before the revocation")
	}
	f.replaceValidatorKeys(0)
	f.waitUntil(10*time.Second, "the claim is challenged", func() bool { return f.getCounter("challenges") == 1 })
}

func TestRelayerClockDoesNotTimeOptimisticDeliveries(t *testing.T) {
	for _, offset := range []time.Duration{4 * time.Second, 48 * time.Hour, -48 * time.Hour} {
		f := newFixture(t, optimistic.Name, 5*ir.Second)
		for _, name := range f.profile.From.Relayers {
			f.World.SetClockOffset(name, offset)
		}
		f.send(sendInterval)
		f.waitForExecution(700 * time.Millisecond)
		if count := f.submissions[f.profile.From.Relayers[0]]; count != 1 {
			t.Errorf("offset %s: %d submissions of one batch, expected 1", offset, count)
		}
	}
}
