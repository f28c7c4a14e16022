package client

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestTransactionVectors(t *testing.T) {
	var vectors []struct {
		Name, Sender, Key, Application, Input, Transaction string
		Network, Seed                                      ir.Hash
		Ledger                                             ir.LedgerID
		Incarnation                                        ir.Incarnation
		RulesVersion                                       uint32 `json:"rules_version"`
		TimeMs                                             int64  `json:"time_ms"`
	}
	text, err := os.ReadFile("../testdata/vectors/transactions.json")
	if err == nil {
		err = json.Unmarshal(text, &vectors)
	}
	if err != nil || len(vectors) == 0 {
		t.Fatalf("transactions.json has %d vectors (%v)", len(vectors), err)
	}
	for _, vector := range vectors {
		c := &Client{config: Config{Options: Options{Name: vector.Sender}}}
		origin, err := c.findKeyOrigin(vector.Ledger, vector.Key, time.Time{})
		p := &Producer{
			client: c, ledger: vector.Ledger, ledgerScope: scope{isSet: vector.RulesVersion >= 4, incarnation: vector.Incarnation},
			options: ProducerOptions{key: origin, keyCreatedAt: origin.createdAt},
		}
		transaction := &ir.ClientTransaction{
			Ledger: vector.Ledger, Sender: vector.Sender, Producer: c.newKeyedWrite(vector.Ledger, vector.Key).producer,
			Sequence: 1, Operations: []ir.Operation{&ir.Call{Application: vector.Application, Input: []byte(vector.Input)}},
		}
		p.dateTransaction(transaction, time.UnixMilli(vector.TimeMs))
		digest, _ := transaction.Hash(vector.Network)
		transaction.Signature = ir.Signature(ed25519.Sign(ed25519.NewKeyFromSeed(vector.Seed[:]), digest[:]))
		if actual := hex.EncodeToString(transaction.Encode()); err != nil || actual != vector.Transaction {
			t.Errorf("%s: the transaction is %s (%v), expected %s", vector.Name, actual, err, vector.Transaction)
		}
	}
}
