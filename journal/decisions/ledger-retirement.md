# Retiring a ledger

## Problem

A ledger that was paused, unlinked and stopped blocked every application upgrade, failed `health`, and left an unsent message in each broadcast.

## The record

| Option | Result |
|---|---|
| A field of the ledger's record | Rejected. The released SDKs and verifiers refuse a revision with an unknown key |
| Infer it from a pause without links | Rejected. That state is reversible today |
| A prefix of the signed description, as for a move of the sequencer (chosen) | Earlier readers see a ledger without links |

About 60 loops read the list of ledgers. Instead of a test in each, `Records` omits a retired ledger with its replicas and validators, and about ten callers ask for all records.
The audit was missed at first, and reported 10,010 false violations, because it lacked the log of a retired transit ledger.

## The messages

Draining refuses every new message at its source, handlers' sends too. The count of unsettled messages then only falls, so one answer per ledger proves the end. Letting handlers send would need a detection of global quiescence.

| Option for those that do not drain | Result |
|---|---|
| Wait for their deadlines | Up to 30 days |
| The command cancels each | It needs a path, and the usual reason for a stuck message is that there is none |
| The source fails them itself | Wrong if the destination has executed one |
| Expire attempts before the deadline, which the destination decides as `cancelled` (chosen) | Settlement links need no path. The verifier's rule P9 gains one case, so an earlier verifier refuses those proofs |

The verdict `expired` would have broken the rule that it follows the deadline. After the last phase nothing can decide a message, so one that is still unsettled gets an unknown outcome.
That covers a lost ledger, a source that was down, and a source that is later restored, without a case for each.

With all three links of a ledger paused under 330 messages/s, 552 messages were stuck. They settled within 3 s of the cancelling revision's commit, and the audit was clean (one run).
