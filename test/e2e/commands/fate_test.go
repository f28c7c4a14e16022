package commands_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/cli"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/testnet"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, errors.New("no space left on device") }

func checkOutputErrors(t *testing.T, network *testnet.Network) {
	const mint = `{"method":"mint","account":"other","amount":1}`
	const line = `{"source":"A","destination":"X","payload":"x"}` + "\n"
	for _, test := range []struct{ arguments, expectedText string }{
		{"send --from X --to A --payload x", "saved X/A/inbox/1"},
		{"call --ledger A --app lending --input " + mint, "the call is final"},
		{"call --ledger A --app lending --wait --input " + mint, "the call is final"},
		{"inbox --ledger B --commit 1", "the commit is final"},
		{"send --batch -", "fate unknown for every line up to line "},
	} {
		var stderr bytes.Buffer
		c := &command.Context{Stdin: strings.NewReader(strings.Repeat(line, 3)), Stdout: fullDiskWriter{}, Stderr: &stderr}
		exitCode := cli.Run(t.Context(), c, append(strings.Fields(test.arguments), "--dir", string(network.Directory)))
		expectFailure(t, testnet.Result{ExitCode: exitCode, Stderr: stderr.String()}, 1, test.expectedText)
	}
}

// checkBadKeyedLines sends a bad line, and then a keyed ordered line of the same channel and one of another.
func checkBadKeyedLines(t *testing.T, network *testnet.Network) {
	network.MustRun("client", "add", "shop")
	const format = `{"source":"X","destination":"B","ordered":true,"channel":%q,"idempotency_key":"%s-%d","payload":"x"}`
	for index, test := range []struct {
		original, replacement string
		expectedUnsentCount   int
	}{
		{`"x"}`, `"x","timeout_ms":5184000000}`, 1},
		{`"payload":"x"`, `"payload":"x","payload_base64":""`, 1},
		{`"x"}`, `"x","sender":"shpo"}`, 1},
		{`"x"}`, `"x","sender":"shop"}`, 0},
		{`"channel"`, `"chanel"`, 2},
		{`"idempotency_key":"bad-5"`, `"timeout_ms":1`, 1},
		{`"idempotency_key":"bad-6"`, `"app":"inbx"`, 2},
		{`"x"}`, `"x`, 2},
		{`"x"}`, "\"\xe9\"}", 2},
		{`"B"`, `"b"`, 2},
		{`"x"}`, `"x","app":"inbx"}`, 2},
	} {
		input := strings.Replace(fmt.Sprintf(format, "c", "bad", index), test.original, test.replacement, 1) + "\n" +
			fmt.Sprintf(format, "c", "same", index) + "\n" + fmt.Sprintf(format, "d", "other", index)
		result := network.RunWithInput(input, "send", "--batch", "-")
		unsentCount := strings.Count(result.Stdout, "not sent, because line 1")
		if unsentCount != test.expectedUnsentCount || strings.Count(result.Stdout, "X/B/inbox/") != 2-unsentCount {
			t.Errorf("with %s the output is %q, expected %d unsent lines", test.replacement, result.Stdout,
				test.expectedUnsentCount)
		}
	}
	const unkeyed = `{"source":"X","destination":"B","ordered":%t,"channel":"unkeyed","payload":"x","timeout_ms":%d}` + "\n"
	for badLine, expectedText := range map[string]string{
		fmt.Sprintf(unkeyed, true, 5184000000):                         "line 2: invalid_argument: not sent, because line 1",
		strings.Replace(fmt.Sprintf(unkeyed, true, 60000), "}", "", 1): "line 2: invalid_argument: not sent, because line 1",
		fmt.Sprintf(unkeyed, true, 1):                                  "line 2: deadline_too_short: not sent, because",
	} {
		input := badLine + fmt.Sprintf(unkeyed, true, 60000) + fmt.Sprintf(unkeyed, false, 60000)
		output := network.RunWithInput(input, "send", "--batch", "-").Stdout
		if !strings.Contains(output, expectedText) || strings.Count(output, "X/B/inbox/") != 1 {
			t.Errorf("after %q the output is %q, expected only the unordered line to be saved", badLine, output)
		}
	}
}

func TestErrorOfAnUnknownFateNamesTheKeyForItsRepeat(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 3000}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	send := []string{"send", "--from", "A", "--to", "B", "--payload", "x", "--dir", string(network.Directory)}
	var flags string
	testnet.WaitUntil(t, "a send is interrupted after its transmission", func() (isUnknown bool) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var output bytes.Buffer
		cli.Run(ctx, &command.Context{Stdout: &output, Stderr: &output}, send)
		_, flags, _ = strings.Cut(output.String(), "within 24 hours with ")
		return strings.Contains(output.String(), "fate unknown")
	})
	if !strings.Contains(flags, "--idempotency-key") {
		t.Fatalf("the error suggests the flags %q, expected --idempotency-key", flags)
	}
	expectText(t, network.MustRun(append(send, strings.Fields(flags)...)...), "A/B/inbox/1\n")
	expectText(t, network.MustRun(send...), "A/B/inbox/2\n")
}

func TestFailedRepeatOfAKeyedBatchReportsNoLineAsUnsaved(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: B, replicas: 4, finality_delay_ms: 20}, {name: A, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	const format = `{"source":"A","destination":"B","ordered":true,"payload":"x","idempotency_key":"%d"}` + "\n"
	lines := fmt.Sprintf(format, 1) + fmt.Sprintf(format, 2) + fmt.Sprintf(format, 3)
	expectText(t, network.RunWithInput(lines, "send", "--batch", "-").Stdout, "A/B/inbox/1\nA/B/inbox/2\nA/B/inbox/3\n")
	network.MustRun("down", "A")
	for _, input := range []string{lines, "a bad line\n" + lines} {
		output := network.RunWithInput(input, "--json", "send", "--batch", "-", "--request-timeout", "1s").Stdout
		if strings.Count(output, `"unknown_fate":true`) != 3 || strings.Count(output, "may have been saved") != 3 {
			t.Errorf("the output is %q, expected an unknown fate for each of the 3 keyed lines", output)
		}
	}
}
