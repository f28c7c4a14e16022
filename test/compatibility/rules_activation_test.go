package compatibility

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRulesAreNotActivatedBesideAProcessOfRulesV3(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	for _, outdated := range []string{"relayer-1", "b-r1"} {
		t.Run(outdated, func(t *testing.T) {
			t.Parallel()
			network, current := startEarlierPair(t, previous)
			network.Executable = current
			upgradeProcess := func(name string) {
				network.MustRun("down", name)
				network.MustRun("up", name)
			}
			for _, process := range network.LoadRegistry().Records().Processes {
				if process.Name != outdated {
					upgradeProcess(process.Name)
				}
			}
			for version, arguments := range map[string][]string{"5": {"activate-rules"}, "4": {"move-sequencer", "b"}} {
				result := network.Run(append([]string{"registry"}, arguments...)...)
				if result.ExitCode != 1 || !strings.Contains(result.Stderr, "without rules version "+version) {
					t.Fatalf("%s gives %+v, expected a refusal", arguments[0], result)
				}
			}
			upgradeProcess(outdated)
			network.MustRun("registry", "activate-rules")
		})
	}
}

// The ledger a is the sequencer, so its restore moves that too.
func TestRestoreFromABackupOfRulesV3ActivatesTheNewestRules(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	for restored, other := range map[string]string{"a": "b", "b": "a"} {
		t.Run(restored, func(t *testing.T) {
			t.Parallel()
			network, current := startEarlierPair(t, previous)
			send := []string{"send", "--from", restored, "--to", other, "--payload", "x", "--wait"}
			replicas := []string{restored + "-r1", restored + "-r2", restored + "-r3", restored + "-r4"}
			network.MustRun(send...)
			for _, name := range replicas {
				network.MustRun("chaos", "snapshot", name)
			}
			network.MustRun(send...)
			network.Executable = current
			network.MustRun("restart", "--rolling")
			network.MustRun("down", restored)
			for _, name := range replicas {
				network.MustRun("chaos", "rollback", name)
			}
			network.MustRun("ledger", "restore", restored, "--timeout", "3s")
			network.MustRun("up")
			testnet.WaitUntil(t, "the ledger is restored", func() bool {
				return network.Run("ledger", "losses", restored).ExitCode == 0
			})
			network.MustRun(send...)
			network.MustRun("status", restored+"/"+other+"/inbox/10000000000001", "--wait")
			network.MustRun("client", "add", "shop")
			network.MustRun("registry", "status")
			if version := network.LoadRegistry().GetLedgerByName(restored).RulesVersion; version != 4 {
				t.Errorf("%s has rules version %d, expected 4", restored, version)
			}
		})
	}
}

// The replica may return with its earlier binary, which would skip the fence.
func TestSequencerIsNotFencedBesideAStoppedReplicaOfRulesV3(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling")
	network.MustRun("down", "a-r4")
	if result := network.Run("registry", "move-sequencer", "b"); !strings.Contains(result.Stderr, "3 of 4 replicas answer") {
		t.Fatalf("the move gives %+v, expected a refusal", result)
	}
	network.MustRun("client", "add", "shop") // No ledger is fenced.
}

func TestProgramOfRulesV3FollowsARestoreAndAMoveOfTheSequencer(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling")
	network.MustRun("down", "a")
	network.MustRun("ledger", "restore", "a", "--timeout", "3s")
	network.MustRun("up")
	network.MustRun("registry", "move-sequencer", "a")
	testnet.WaitUntil(t, "a knows its losses", func() bool {
		result := network.Run("ledger", "losses", "a")
		return result.ExitCode == 0 && !strings.Contains(result.Stderr, "not known yet")
	})
	network.Executable = previous
	defer func() { network.Executable = current }()
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "x", "--wait")
	network.MustRun("status", "b/a/inbox/1")
	network.Executable = current // The proof has linked checkpoints.
	network.MustRun("verify", testnet.WriteFile(t, "proof.json", network.MustRun("proof", "b/a/inbox/1")))
}

// An operator binary of rules 3 proposes to the first ledger, which would order a revision beside the sequencer.
func TestOperatorOfRulesV3CannotChangeTheRegistryAfterAMove(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling")
	network.MustRun("registry", "move-sequencer", "b")
	network.Executable = previous
	result := network.Run("client", "add", "earlier")
	network.Executable = current
	if !strings.Contains(result.Stderr, "upgrade the operator's hopgate") {
		t.Errorf("the result is %+v, expected the ledger's refusal", result)
	}
	network.MustRun("client", "add", "current")
}
