# The TypeScript restore tests needed an answer within a second

**Found by** repeating the CI stages side by side on eight busy cores. `TestClientAcrossOperatorCommands` failed in one of the first four runs.

**How it showed.** A send after a restore failed with `unknown_fate` (`rolled_back`), where the test expects the SDK to sign it again.

**Cause.** The test, not the SDK. The send is signed for the old incarnation, and is signed again only if the refusal answers its only transmission.
If a try times out, after `failoverTimeoutMs` plus the finality delay, a lost block may have applied it, so `unknown_fate` is the right answer.

The failed run does not record its tries, so the timeout is inferred. The leader did not change after the restore, and in the same seconds
[another test](../registry/rotation-test-outlasts-its-window.md) needed 15 s to start a command and save 24 keys.

| The case alone | Failed |
|---|---|
| No stall | 0 of 100 |
| All replicas stopped for 1.5 s at the first send | 3 of 3, with the same error, after "no answer within 1050 ms" |
| The same, with a `failoverTimeoutMs` of 60 s | 0 of 3 |

**Fix.** The clients that need such a refusal, in `operations.ts`, `clock.ts`, `restore.ts` and `scope.ts`, have a `failoverTimeoutMs` of 60 s.
No replica hangs in those cases, and they assert nothing about failover. A try that is never answered still fails them. The assertions are unchanged.

`TestClientAcrossTheActivationOfScopes` failed once before that change, with `rolled_back` for incarnation 0. `newIdempotencyKey` uses the last known incarnation if its poll gets no answer
within `failoverTimeoutMs`, which fits, and which the longer timeout also covers. That was not reproduced.
