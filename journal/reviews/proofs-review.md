# Review of short proofs, key rotation and roles

A model that wrote none of this code read both verifiers against the specification, built its own proofs, and used the commands on a
network of two ledgers that 2c549c8 had created. It found no way to make either verifier accept a hidden or substituted entry. The faults were around them.

## Faults, all fixed

| Fault | How it showed | Test |
|---|---|---|
| A missing revision file hid all later ones, a handover included, so `verify` accepted the replaced operator keys. TypeScript's `loadRegistry` had the same loop | With revision 23 of 30 deleted, `verify` printed no error | `TestVerifyRefusesADirectoryWithAMissingRevision`, and one in `vectors.test.ts` |
| A proof that has to stay in version 1 was extended to the first revision of version 2 | `registry resume` took an old proof from 795 B to 7,184 B and put 20 more clients' names into it, from the archive too | `TestProofOfVersion1EndsAtTheRevisionThatItNeeds`, `TestUpgradeDoesNotLengthenAnEarlierProof` |
| Any registry change deleted a directory's only operator key once one ledger had a handover from elsewhere | A failed `client add` in a copy emptied `operator/keys`, and its error named no handover | `TestOperatorKeyIsKeptWithoutItsSuccessor` |
| A resumed handover deleted the backed-up key and requested no new backup | By reading | `TestResumedHandoverRequestsOneBackup` |
| `bundle --client` wrote replaced keys, whose error then says to install the current bundle | In a copy of the directory after `client rotate` | `TestBundleRefusesReplacedClientSecrets` |

Replicas and the Go client still stop at a gap without an error. They catch up from the ledgers, and a replica that refused to start would cost more.

## What held

- The existing mutations break an excerpt's signature, and the agreement test gave neither verifier any known revision.
  `TestNoSelectionOfExcerptsMakesAProofValid` lets the prover choose among validly signed excerpts: the paths, the revision of each part, omitted handovers and forks.
  Of 1,200 proofs, 625 were valid, and each of those is valid with whole revisions too. None passed with replaced operator keys, and Go and TypeScript agreed
  on code, hop and number of warnings. Taking a pruned subtree as empty fails the test twice; removing K2 fails it 13 times.
- 80 rotations of the operator's and the administrator's keys got SIGKILL after 8 to 320 ms. 62 had not finished, and 14 left a proposal.
  `registry resume` and a send succeeded after each. `operator/keys` ended with 4 files for 1 key; the others were not examined.
- `client rotate` and a demotion to monitor ended an open `inbox --follow` before the next message.
- A monitor and a reader each ran 16 commands and requested 5 paths. Neither got more than its role, and a replaced certificate got 403 on all 5.
- A proof of version 2 from an archive had 601 B after 21 added clients.

## Replaced tests

| Change | Verdict |
|---|---|
| P7 merged into C2, and the released vector `path_ends_elsewhere` edited to hop 0 | The same proofs were refused, but released errors changed. A proof checks C2 last again, and `version1/proofs.json` is the released file |
| The edit of `version` from 2 to 1 exempted | Right: without revisions it gives a genuine proof of version 1. The test now requires that only the first byte changes, and edits 8 proofs instead of 3 |
| Single-byte changes, JSON edits, and TypeScript's test of known revisions | Weaker: their inputs had silently become version 2. They have both versions now |
| `TestCertificateRevokedByAnEmbeddedRevisionFails` | It covered only version 1, which new proofs do not use. It has both now |
| Rebuilt invalid vectors | Every released name is still there with its code and hop |
| `ir`, `internal/topology`, `internal/crosscheck`, the SDK's other tests | As strict as before. No existing test of `registry` changed |

## Limits that remain

- Removing each rule from both verifiers gives the results of [rule-cases.md](../decisions/rule-cases.md). J3 to J7 have no case that only they refuse: they are conditions for
  rebuilding the binary form, which is checked again afterwards.
- An excerpt is not chained to earlier ones. A fork by the *current* operator keys passes if its excerpts are above the verifier's revisions; version 1 refused
  it by K1. Those keys can sign any next revision anyway. The specification now says so.
- Each handover stays in every later proof. The one-hop proof after the killed rotations, at revision 55, had 4,275 B.
- The TLS authority's key lies beside the operator key and cannot be rotated, so `rotate-operator` does not recover from the theft of that directory.
- Every writer can read a replica's profiles under `/debug/pprof/`.

Not covered: rotation on several hosts, a power loss during one, a restore to before a handover, the explorer under a restricted client, the TypeScript client
across a rotation, and whether the verifiers agree on trees that dishonest operators sign.
