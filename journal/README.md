# Journal

The journal keeps what the [manual](../README.md#documentation) leaves out: options, numbers, failures and wrong guesses. A file describes the commit at which it was written.

| Directory | Contents |
|---|---|
| [decisions](decisions/README.md) | One file per design decision: the problem, each option with its numbers, and the choice. |
| [measurements](measurements/README.md) | Runs and profiles, the failed ones included. Each names its commit. |
| [reviews](reviews/README.md) | Second readings of designs, code, promises and changed tests. |
| [bugs/applications](bugs/applications/README.md) | Handlers, lending and governance |
| [bugs/archive](bugs/archive/README.md) | The archive |
| [bugs/clocks](bugs/clocks/README.md) | Wrong clocks and ledger time |
| [bugs/consensus](bugs/consensus/README.md) | Elections, replication and reads |
| [bugs/health](bugs/health/README.md) | False or missing statements of health, status, lists and the audit |
| [bugs/limits](bugs/limits/README.md) | Rate limits and shares |
| [bugs/operations](bugs/operations/README.md) | Bundles, placement, restarts and replacement |
| [bugs/registry](bugs/registry/README.md) | Revisions, the sequencer and key rotation |
| [bugs/restore](bugs/restore/README.md) | Recovery, rollback detection and restore |
| [bugs/retry](bugs/retry/README.md) | Paths, resends and relayers |
| [bugs/sdk](bugs/sdk/README.md) | Producers, idempotency keys, the SDKs and the command line |
| [bugs/security](bugs/security/README.md) | Forgeries, stolen keys and abuse of the API |

For speed, start with [where the time goes](measurements/where-the-time-goes.md). A new file needs a line in its directory's index, which `go test ./test/docs` checks.
