package ledger

import (
	"errors"
	"testing"
)

// outdatedBuildRecord is the record of a replica that ran another build until a power loss.
type outdatedBuildRecord struct{ isAdopted bool }

func (r *outdatedBuildRecord) MayLackResult() bool { return !r.isAdopted }

func (r *outdatedBuildRecord) MarkComplete() {}

func (r *outdatedBuildRecord) AdoptBuild(needsLastResult bool) error {
	if needsLastResult && !r.isAdopted {
		return errors.New("the replay of another build's blocks is unchecked")
	}
	r.isAdopted = true
	return nil
}

func TestReplicaOfAnotherBuildJoinsAMajorityThatStartsWithIt(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.commitNext()
		g.checkConvergence()
		changed, record := g.replicas[seed%4], &outdatedBuildRecord{}
		g.start(g.getOthers(changed)...)
		g.config.BuildRecord = record
		g.start(changed)
		g.checkConvergence()
		if !record.isAdopted {
			t.Errorf("%s is current without a record of its build", changed.name)
		}
	})
}
