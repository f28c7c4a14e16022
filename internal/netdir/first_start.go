package netdir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// FirstStartPath is the path on a replica's API address at which OperatorTool posts that replica's
// ReplicaStatus.FirstStartToken as the parameter "token".
const FirstStartPath = "/first-start"

// A first-start permit shows that a ledger has never started. Only the directory that created the ledger has it, and
// both ways to start consume it first: ExchangeFirstStartPermit, and a replica with an initial mark.

func (d Directory) getFirstStartPermit(ledger string) permit {
	return permit(d.join("first-starts", ledger+".permit"))
}

func (d Directory) getFirstStartTokensPath(ledger string) string {
	return d.join("first-starts", ledger+".tokens")
}

// SaveFirstStartPermit creates the permit of the new ledger with that name.
func (d Directory) SaveFirstStartPermit(ledger string) error {
	return d.getFirstStartPermit(ledger).save()
}

// HasFirstStartPermit reports whether the permit of SaveFirstStartPermit is valid, and the ledger has never answered.
func (d Directory) HasFirstStartPermit(ledger string) bool {
	return d.getFirstStartPermit(ledger).isValid() && !d.HasLedgerStarted(ledger)
}

// DiscardFirstStartPermit durably invalidates the permit of SaveFirstStartPermit.
func (d Directory) DiscardFirstStartPermit(ledger string) error {
	_, err := d.getFirstStartPermit(ledger).consume()
	return err
}

// ExchangeFirstStartPermit replaces the permit with tokens, which maps replicas' names to their
// ReplicaStatus.FirstStartToken. An interrupted first start then continues with those processes, and with no others.
func (d Directory) ExchangeFirstStartPermit(ledger string, tokens map[string]uint64) error {
	encoded, err := json.Marshal(tokens)
	if err == nil {
		err = atomicfile.Write(d.getFirstStartTokensPath(ledger), encoded, 0o600)
	}
	if err == nil {
		err = d.DiscardFirstStartPermit(ledger)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(string(d.getFirstStartPermit(ledger))) // A forced start has left its copy of the permit.
}

// LoadFirstStartTokens returns the tokens of ExchangeFirstStartPermit, or nil. They count only once the permit is spent:
// a copy of the directory could otherwise start the ledger, and leave the original its permit.
func (d Directory) LoadFirstStartTokens(ledger string) (tokens map[string]uint64, err error) {
	if status, err := os.Stat(string(d.getFirstStartPermit(ledger))); err == nil && status.Size() > 0 {
		return nil, nil
	}
	path := d.getFirstStartTokensPath(ledger)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &tokens)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return tokens, nil
}
