# A retired ledger ignored roles and rotations, and one that was cut off never learned of its retirement

**Found by** a model tester (retirement), on 54749450.

| How it showed | Cause |
|---|---|
| A demoted administrator read and released the inbox | The replicas fetched revisions for the process, which refuses revoked certificates. The ledger's state, which has the roles and the clients' signing keys, installed none |
| Suspected by reading: a rotated client's old key still signs | The same, by reading: the state kept the old key. The test now writes with the new one |
| After `retire --force`, a ledger that returned without a restart saved sends that stayed `pending` and unlisted | It fetched revisions only once it knew that it was retired, and no relayer serves it any more |

| Option | Result |
|---|---|
| Registry commands install on retired ledgers | Argued. Each command would wait for a ledger that is usually stopped, and one that is cut off gets nothing |
| Every leader always polls another ledger | Argued. A request takes about 8 TLS handshakes, so 60 ledgers would make 240 a second |
| The SDK refuses a send from a retired source | Argued. It would answer "no effect" to the repeat of a key that was saved |
| A leader without a subscribed relayer asks one ledger every 2 s, and a retired ledger's leader installs what it fetches | Chosen |

**Fix.** `internal/node/retirement.go`. A ledger that is not retired takes a fetched registry only if that retires it. Installation can lag, or stop at an application version that the
binary lacks, so the API also applies the newest registry's roles, and refuses writes on a retired ledger that lacks a known revision.

**Tests.** `TestRolesAndKeysChangeOnARetiredLedger`, `TestRunningLedgerLearnsOfARetirementThatNoCommandBroughtIt`, `TestLowerRoleAppliesBeforeTheLedgerInstallsIt` and
`TestRetiredLedgerTakesNoWriteBeforeItInstallsItsRevisions`.

**Cost.** While all of its relayers are down, a leader makes one request every 2 s.

**Left.** A ledger that is cut off cannot know, and saves sends until it has asked: 2 s after its return, or 14 s if a relayer's subscription has yet to expire. Those get `outcome_unknown`,
`messages --unknown` lists them, and `resolve` settles them (`TestKnownIssueLedgerSavesSendsUntilItLearnsOfItsRetirement`). By reading, a retired ledger that alone has a revision which a move of the sequencer omits follows no later one.

**A tester of this fix** (a model; answers) found that the ledger asked only the first two ledgers and its neighbours, so a revocation never reached it while those were down. It now asks the sequencer and, in turn, every other ledger.
`TestRetiredLedgerLearnsARevocationFromAnyLedger` failed without that. With the sequencer down as well, a revision can take 2 s per ledger of the network.
