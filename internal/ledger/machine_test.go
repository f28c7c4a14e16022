package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const testTopic statemachine.Topic = 7

// testMachine hashes its blocks into a chain and stores each transaction under its own text. The
// transaction "refuse" is refused, "wake T" asks for a block at time T, and "rotate" changes the keys.
type testMachine struct {
	group   *testGroup
	replica *testReplica
	store   statemachine.Store
	height  uint64
	wake    ir.Time
	epoch   uint32
	digest  ir.Hash
	// admittedHeight is the last block that the admission state was rebuilt from.
	admittedHeight uint64
}

type savedMachine struct {
	Height uint64
	Wake   ir.Time
	Epoch  uint32
	Digest ir.Hash
}

func (g *testGroup) openMachine(replica *testReplica, store statemachine.Store) (statemachine.Machine, error) {
	saved := savedMachine{Wake: ir.Never}
	if encoded := store.Get([]byte("#state")); encoded != nil {
		if _, err := binary.Decode(encoded, binary.BigEndian, &saved); err != nil {
			return nil, err
		}
	}
	return &testMachine{group: g, replica: replica, store: store, height: saved.Height, wake: saved.Wake, epoch: saved.Epoch, digest: saved.Digest}, nil
}

func (m *testMachine) Save() {
	encoded, err := binary.Append(nil, binary.BigEndian, savedMachine{m.height, m.wake, m.epoch, m.digest})
	eventloop.CheckError(err)
	m.store.Set([]byte("#state"), encoded)
}

// testTimings maps the first word of a transaction to its timing. FloorTimes are relative to the admission.
var testTimings = map[string]statemachine.Timing{
	"send":    {StartsMessages: true, MayBeOvertaken: true},
	"claim":   {HasNoOutput: true, IsImmediate: true},
	"transit": {OrderKey: 1, MayBeOvertaken: true},
	"last":    {HasNoOutput: true, OrderKey: 1, FloorTimes: [ir.MaxHops]ir.Time{0: 500}},
}

func (m *testMachine) Admit(transaction []byte, blockTime ir.Time) statemachine.Admission {
	if string(transaction) == "refuse" {
		return statemachine.Admission{Err: ir.Errorf(ir.CodePaused, "refused")}
	}
	m.group.recordAdmission(transaction, blockTime)
	if timing, ok := testTimings[strings.SplitN(string(transaction[:min(len(transaction), 16)]), " ", 2)[0]]; ok {
		for hopCount, age := range timing.FloorTimes {
			if age != 0 {
				timing.FloorTimes[hopCount] = blockTime - age
			}
		}
		return statemachine.Admission{Include: transaction, Timing: timing}
	}
	var work int
	_, _ = fmt.Fscanf(bytes.NewReader(transaction), "work %d", &work) // any other transaction has none
	return statemachine.Admission{Include: transaction, Work: work}
}

// GetSubmitter returns the text before the first "/", if there is one.
func (m *testMachine) GetSubmitter(transaction []byte) string {
	return string(transaction[:max(bytes.IndexByte(transaction, '/'), 0)])
}

func (*testMachine) FlushReports(ir.Time) ([][]byte, bool) { return nil, false }

func (m *testMachine) ResetAdmission(pending []statemachine.Block) {
	m.admittedHeight = m.height
	m.ExtendAdmission(pending)
}

func (m *testMachine) ExtendAdmission(pending []statemachine.Block) {
	for _, block := range pending {
		if m.admittedHeight++; block.Height != m.admittedHeight || block.Height <= m.height {
			m.group.t.Fatalf("pending block has height %d, expected %d above %d", block.Height, m.admittedHeight, m.height)
		}
	}
}

// Prepare hashes the bounds of the entry too, so a replica that groups blocks differently has another digest.
func (m *testMachine) Prepare(blocks ...statemachine.Block) (values []any) {
	for _, block := range blocks {
		data := bytes.Join(block.Transactions, []byte{0})
		values = append(values, ir.Hash(sha256.Sum256(fmt.Append(data, block.Time, blocks[0].Height, len(blocks)))))
	}
	return values
}

func (m *testMachine) Apply(block statemachine.Block, prepared any) statemachine.Result {
	if err := m.replica.applyFault; err != nil {
		m.replica.applyFault = nil
		eventloop.CheckError(err)
	}
	if block.Height != m.height+1 {
		m.group.t.Fatalf("%s applies height %d after %d", m.replica.name, block.Height, m.height)
	}
	blockHash := prepared.(ir.Hash)
	m.height, m.digest = block.Height, sha256.Sum256(append(m.digest[:], blockHash[:]...))
	if m.replica.isDivergent || block.Height <= m.replica.maxDivergentHeight {
		m.digest[0] ^= 1
	} else {
		m.group.recordBlock(m.replica, block, m.digest)
	}
	if block.Time >= m.wake {
		m.wake = ir.Never
	}
	result := statemachine.Result{Digest: m.digest}
	for _, transaction := range block.Transactions {
		response := strconv.AppendUint(nil, block.Height, 10)
		m.store.Set(transaction[:min(len(transaction), 64)], response)
		result.Responses = append(result.Responses, response)
		if text, ok := strings.CutPrefix(string(transaction), "wake "); ok {
			wake, err := strconv.ParseInt(text, 10, 64)
			eventloop.CheckError(err)
			m.wake = ir.Time(wake)
		} else if text == "rotate" {
			m.epoch++
		}
	}
	if len(block.Transactions) > 0 {
		result.Statement = encodeStatement(block.Height)
		result.Publish = func(topic statemachine.Topic) []byte {
			if topic != testTopic && topic != statemachine.FirstDeferredTopic {
				return nil
			}
			return block.Transactions[0]
		}
	}
	return result
}

// encodeStatement returns the statement that the ledger has reached height.
func encodeStatement(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

func (m *testMachine) Endorse(statement []byte) (ir.Hash, bool) {
	return sha256.Sum256(statement), len(statement) == 8 && binary.BigEndian.Uint64(statement) <= m.height
}

func (m *testMachine) GetNextWake() ir.Time { return m.wake }

func (m *testMachine) HasRulesV4() bool { return m.height >= m.group.rulesV4Height }
func (m *testMachine) HasRulesV5() bool { return m.HasRulesV4() && !m.group.lacksRulesV5 }

func (m *testMachine) GetValidators() statemachine.Validators {
	return statemachine.Validators{Epoch: m.epoch, Keys: m.group.keys[m.epoch%2], Threshold: len(m.group.replicas)/2 + 1}
}

func (m *testMachine) Query(request []byte) ([]byte, *ir.Error) {
	if value := m.store.Get(request); value != nil {
		return value, nil
	}
	return nil, ir.Errorf(ir.CodeUnknownMessage, "no transaction %q", request)
}
