package democmd

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/verifier"
)

const spliceAttack = "cross_execution_splice"

// journey is a message whose proof has been verified.
type journey struct {
	ID    string       `json:"id"`
	State client.State `json:"status"`
	Hops  []client.Hop `json:"hops"`
	// Elapsed is the block time from the source's block to the destination's.
	Elapsed    ir.Duration `json:"elapsed_ms"`
	ProofBytes int         `json:"proof_bytes"`
	sentAt     time.Time
}

// splice is a refused forgery and the journey of the genuine message.
type splice struct {
	Attack  string          `json:"attack"`
	Refusal *client.Refusal `json:"refusal"`
	Genuine *journey        `json:"genuine"`
}

func showScenarios(ctx context.Context, c *command.Context, directory netdir.Directory) error {
	network, err := client.Open(string(directory), client.Options{})
	if err != nil {
		return err
	}
	defer network.Close()
	longestPath := []string{"alpha", "hub", "beta", "gamma", "rollup"}
	for hopCount, destination := range longestPath[1:] {
		message := client.Message{Destination: destination, Path: longestPath[:hopCount+2], Payload: []byte("hello, " + destination)}
		id, err := network.Send(ctx, longestPath[0], message)
		if err != nil {
			return err
		}
		verified, err := verifyJourney(ctx, c, network, id)
		if err != nil {
			return err
		}
		if err := c.Print(verified, "\n%s", verified.formatText()); err != nil {
			return err
		}
	}
	return showSplice(ctx, c, directory, network, longestPath[:4])
}

// verifyJourney waits for the outcome of id, and checks its binary proof against the manifest alone.
func verifyJourney(ctx context.Context, c *command.Context, network *client.Client, id ir.MessageID) (*journey, error) {
	status, err := network.WaitForOutcome(ctx, id, func(pending *client.Status) {
		c.ShowProgress("at %s, blocked by %s", pending.At, pending.BlockedBy)
	})
	c.ShowProgress("")
	if err != nil {
		return nil, err
	}
	if status.State != client.StateExecuted {
		return nil, fmt.Errorf("%s failed: %s", status.ID, status.Reason)
	}
	proof, err := network.GetProof(ctx, id)
	if err != nil {
		return nil, err
	}
	report, err := verifier.VerifyProof(network.Registry().Genesis(), standard.NewSet(), proof)
	if err != nil {
		return nil, fmt.Errorf("verify the proof of %s: %w", status.ID, err)
	}
	sentAt := report.Packet.Hops()[0].Checkpoint.Time
	return &journey{
		ID:         status.ID,
		State:      status.State,
		Hops:       status.Hops,
		Elapsed:    report.Checkpoint.Time.Sub(sentAt),
		ProofBytes: len(proof.Encode()),
		sentAt:     sentAt.Std(),
	}, nil
}

func (j *journey) formatText() string {
	var text strings.Builder
	unit := "hops"
	if len(j.Hops) == 1 {
		unit = "hop"
	}
	fmt.Fprintf(&text, "%s: %s over %d %s in %d ms\n", j.ID, j.State, len(j.Hops), unit, j.Elapsed)
	for index, hop := range j.Hops {
		fmt.Fprintf(&text, "  hop %d  %-15s  %-12s  at %4d ms  receipt %.16s\n", index+1, hop.From+" -> "+hop.To, hop.Protocol, hop.Time.Sub(j.sentAt).Milliseconds(), hop.Receipt)
	}
	fmt.Fprintf(&text, "  proof of %d bytes, verified offline against the manifest", j.ProofBytes)
	return text.String()
}

func showSplice(ctx context.Context, c *command.Context, directory netdir.Directory, network *client.Client, path []string) error {
	injector, err := chaos.Open(directory, chaos.Options{})
	if err != nil {
		return err
	}
	defer injector.Close()
	c.ShowProgress("splicing two attempts of a message")
	attack, _ := forge.FindAttack(spliceAttack)
	results, err := injector.Forge(ctx, []forge.Attack{attack}, path)
	if err != nil {
		return err
	}
	id, err := network.ParseMessageID(ctx, results[0].ID)
	if err != nil {
		return err
	}
	genuine, err := verifyJourney(ctx, c, network, id)
	if err != nil {
		return err
	}
	refusal := results[0].Refusal
	destination := path[len(path)-1]
	return c.Print(splice{Attack: spliceAttack, Refusal: refusal, Genuine: genuine}, `
Splice: an attacker with all keys of %s joins hop 1 of one attempt of %s
to hop 2 of another, recomputes the hash links and signs the result.
  %s refused and logged it: %s at hop %d
  %s

The genuine message is not affected:
%s
`, path[len(path)-2], genuine.ID, destination, refusal.Code, refusal.Hop, command.EscapeText(refusal.Detail), genuine.formatText())
}
