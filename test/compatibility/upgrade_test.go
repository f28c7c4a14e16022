package compatibility

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// upgradeTopology has a path from a to d over all three protocols, and a slower one from a to c around b.
const upgradeTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 200}
  - {name: b, replicas: 4, finality_delay_ms: 200}
  - {name: c, replicas: 4, finality_delay_ms: 200}
  - {name: d, replicas: 4, finality_delay_ms: 200}
  - {name: bypass, replicas: 4, finality_delay_ms: 600}
links:
  - {between: [a, b], protocol: committee}
  - {between: [b, c], protocol: light_client}
  - {between: [c, d], protocol: optimistic, challenge_window_ms: 3000}
  - {between: [a, bypass], protocol: light_client}
  - {between: [bypass, c], protocol: committee}
`

// upgradeRoutes are the sources and destinations of the inbox messages.
var upgradeRoutes = [][2]string{{"a", "d"}, {"d", "a"}, {"a", "c"}, {"b", "a"}}

// upgradeRun is a network with a record of the inbox messages that were sent on it.
type upgradeRun struct {
	*testnet.Network
	t *testing.T
	// sent lists the payloads by destination and then by channel, in the order of their sends.
	sent map[string]map[string][]string
}

// TestUpgradeWithMessagesInFlight stops a network of 2c549c8 and starts it with this one.
func TestUpgradeWithMessagesInFlight(t *testing.T) {
	previous := getReleaseBinary(t, "2c549c8")
	for name, stop := range map[string][]string{"stopped": {"down"}, "killed": {"chaos", "kill", "--all"}} {
		for suffix, finishRun := range map[string]func(*upgradeRun, []string, string){
			"": (*upgradeRun).settleAndCheckMessages, " and activated": (*upgradeRun).finishUpgrade,
		} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				run, proofs, archive := startEarlierRelease(t, previous, stop)
				run.MustRun("up")
				finishRun(run, proofs, archive)
			})
		}
	}
}

// recordHistory settles some messages under two key epochs, closes a channel, and returns proofs.
func (r *upgradeRun) recordHistory(archive string) []string {
	r.MustRun("call", "--ledger", "a", "--app", "lending", "--idempotency-key", "mint",
		"--input", `{"method":"mint","account":"admin","amount":1000}`)
	r.sendOnAllRoutes()
	r.MustRun("profile", "rotate", "--ledger", "b")
	r.MustRun("chaos", "halt", "a", "bypass")
	r.MustRun("send", "--from", "a", "--to", "bypass", "--path", "a,bypass", "--channel", "closed", "--ordered",
		"--timeout", "1s", "--payload", "expires")
	r.waitUntilSettled()
	r.MustRun("chaos", "heal")
	r.MustRun("archive", "--output", archive)
	return []string{r.MustRun("proof", "a/d/inbox/1"), r.MustRun("proof", "d/a/inbox/1", "--format", "binary")}
}

// leaveMessagesInFlight ends with a stalled channel, and with packets and acknowledgements on every link.
func (r *upgradeRun) leaveMessagesInFlight() {
	r.MustRun("chaos", "halt", "a", "bypass")
	r.sendBatch(r.formatSend("a", "c", "ordered-stalled", `,"path":["a","bypass","c"]`) +
		r.formatSend("a", "c", "ordered-stalled", "") + r.formatSend("a", "c", "ordered-stalled", ""))
	r.MustRun("link", "pause", "a", "bypass")
	r.MustRun("chaos", "heal")
	// The lender has no funds, so the outcome callback refunds the collateral.
	r.MustRun("call", "--ledger", "a", "--app", "lending",
		"--input", `{"method":"borrow","ledger":"d","amount":100,"collateral":200}`)
	for range 12 {
		r.sendOnAllRoutes()
	}
	if unsettled := r.MustRun("--json", "messages", "--ledger", "a"); !strings.Contains(unsettled, "a/c/inbox/") {
		r.t.Fatalf("the stalled messages are not among the unsettled ones:\n%s", unsettled)
	}
}

// formatSend records a new message and returns its line of a batch, with extraKeys.
func (r *upgradeRun) formatSend(source, destination, channel, extraKeys string) string {
	if r.sent[destination] == nil {
		r.sent[destination] = map[string][]string{}
	}
	payload := fmt.Sprintf("%06d", len(r.sent[destination][channel]))
	r.sent[destination][channel] = append(r.sent[destination][channel], payload)
	return fmt.Sprintf(`{"source":%q,"destination":%q,"channel":%q,"ordered":%t,"payload":%q%s}`+"\n",
		source, destination, channel, strings.HasPrefix(channel, "ordered"), payload, extraKeys)
}

func (r *upgradeRun) sendOnAllRoutes() {
	var batch strings.Builder
	for range 10 {
		for _, route := range upgradeRoutes {
			batch.WriteString(r.formatSend(route[0], route[1], "ordered-"+route[0], ""))
			batch.WriteString(r.formatSend(route[0], route[1], "unordered-"+route[0], ""))
		}
	}
	r.sendBatch(batch.String())
}

func (r *upgradeRun) sendBatch(lines string) {
	if result := r.RunWithInput(lines, "send", "--batch", "-"); result.ExitCode != 0 {
		r.t.Fatalf("send --batch gave %+v", result)
	}
}

func (r *upgradeRun) waitUntilSettled() {
	for _, ledger := range []string{"a", "b", "d"} {
		testnet.WaitUntil(r.t, ledger+" has settled every message", func() bool {
			return r.MustRun("--json", "messages", "--ledger", ledger) == ""
		})
	}
}

// checkInboxes requires each message once, and those of an ordered channel in order.
func (r *upgradeRun) checkInboxes() {
	type entry struct {
		Channel string
		Payload []byte
	}
	for destination, channels := range r.sent {
		received := map[string][]string{}
		for _, entry := range testnet.RunJSON[entry](r.Network, "inbox", "--ledger", destination) {
			received[entry.Channel] = append(received[entry.Channel], string(entry.Payload))
		}
		for channel, expected := range channels {
			if !strings.HasPrefix(channel, "ordered") {
				slices.Sort(received[channel])
			}
			if !slices.Equal(received[channel], expected) {
				r.t.Errorf("%s received %q on channel %s, expected %q",
					destination, received[channel], channel, expected)
			}
		}
	}
}

// checkEarlierState requires the closed channel, the idempotency key and the refund of the previous release.
func (r *upgradeRun) checkEarlierState() {
	result := r.Run("send", "--from", "a", "--to", "bypass", "--channel", "closed", "--ordered", "--payload", "x")
	if !strings.Contains(result.Stderr, "channel_closed") {
		r.t.Errorf("a send on the closed channel gave %+v, expected channel_closed", result)
	}
	r.MustRun("call", "--ledger", "a", "--app", "lending", "--idempotency-key", "mint",
		"--input", `{"method":"mint","account":"admin","amount":1000}`)
	balance := r.MustRun("query", "--ledger", "a", "--app", "lending",
		"--input", `{"method":"balance","account":"admin"}`)
	if strings.TrimSpace(balance) != "1000" {
		r.t.Errorf("the balance is %s, expected 1000", balance)
	}
}

// checkProofs verifies the previous release's proofs, and new ones of messages that were settled before the
// upgrade, in flight during it and sent after it, from the ledgers and from the continued archive.
func (r *upgradeRun) checkProofs(proofs []string, archive string) {
	r.MustRun("profile", "rotate", "--ledger", "d")
	r.MustRun("archive", "--output", archive)
	for _, id := range []string{"a/d/inbox/1", "a/d/inbox/21", "a/d/inbox/260", "a/d/inbox/280"} {
		proofs = append(proofs, r.MustRun("proof", id), r.MustRun("proof", id, "--archive", archive))
	}
	for index, proof := range proofs {
		result := r.RunWithInput(proof, "--json", "verify", "-", "--manifest", r.Directory.GetManifestPath())
		if !strings.Contains(result.Stdout, `"valid":true,"kind":"journey"`) ||
			!strings.Contains(result.Stdout, `"verdict":"executed"`) {
			r.t.Errorf("proof %d gave %+v, expected a valid journey that executed", index, result)
		}
	}
}
