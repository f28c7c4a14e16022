package linkstate

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/registry"
)

func TestHeartbeatWithoutATickLevelIsThatOfRelease54749450(t *testing.T) {
	const released = "6001010200000000010103040000"
	sent := &heartbeat{ledger: 1, session: 2, isSearching: true, links: []linkProgress{{3, Progress{Sequence: 4}}}}
	if actual := hex.EncodeToString(sent.encode()); actual != released {
		t.Errorf("the heartbeat is %s, expected %s", actual, released)
	}
	for _, sent.tickLevel = range []byte{0, 2} {
		if decoded, err := decodeHeartbeat(sent.encode()); err != nil || !reflect.DeepEqual(decoded, sent) {
			t.Errorf("decoded %+v, %v, expected %+v", decoded, err, sent)
		}
	}
}

type recordingEnvironment struct {
	actor.Environment
	lastFrame []byte
}

func (e *recordingEnvironment) Send(_ string, frame []byte) { e.lastFrame = frame }

func TestTickLevelIsSentOnlyUnderRulesV5(t *testing.T) {
	for rulesVersion, expected := range map[uint32]byte{4: 0, 5: 2} {
		f := newFixture(t)
		for index := range f.Manifest.Ledgers {
			f.Manifest.Ledgers[index].RulesVersion = rulesVersion
		}
		var err error
		if f.Registry, err = registry.New(f.Manifest); err != nil {
			t.Fatal(err)
		}
		env := &recordingEnvironment{Environment: f.monitor.env}
		s := newSession(&Monitor{Replica: f, env: env, config: f.monitor.config})
		s.registry, s.gateway, s.tickLevel = f.Registry, f, 2
		s.updateNeighbours()
		s.sendHeartbeat(s.neighbours[0], 0)
		if decoded, err := decodeHeartbeat(env.lastFrame); err != nil || decoded.tickLevel != expected {
			t.Errorf("under rules version %d the heartbeat is %+v, %v, expected the tick level %d", rulesVersion, decoded, err, expected)
		}
	}
}
