# Keys, channels and counters after a restore

## The problem

[outcomes-review.md](../reviews/outcomes-review.md) left three silent wrong results. With the fixes below taken out, the new tests show each:

| Test | Result without the fix |
|---|---|
| `TestRestoredLedgerRefusesLostKeysAndChannels` (real processes) | The payload of a repeated key executed twice, and a channel's third message executed before its second |
| `TestProposalAfterARestoreOverridesLostProposals` | The action was reported as executed, and the destination kept the lost proposal's value |
| `TestVoteOnALostProposalCountsForNoOther` | The vote counted for a new proposal with the same number |

The options were compared by reasoning; only the chosen ones were built.

## Idempotency keys

| Option | Verdict |
|---|---|
| Match keys at destinations | A header field and a lookup per keyed message on every ledger. It covers no call |
| Refuse every unknown key for a day | Safe, but each restore is a day's outage for keyed writes |
| The SDK dates a key when it first sees it | Wrong: a process that restarts dates a repeat as new, and that is what keys are for |
| The caller stores the incarnation with the key | Needs no clock, but a read before each new key |
| The caller may give the key's creation time; an undated unknown key is refused for 25 hours, or until `ledger reconcile --keys` | Chosen. Most programs store that time already, and the operator can release the others one client at a time |

A ledger could not tell a key from a random producer, so a keyed transaction has its own kind. The time is in the signed prefix. As an
operation it would have changed the hash of the operations, and made the repeat of a key from before the upgrade a conflict.

## Ordered channels

| Option | Verdict |
|---|---|
| A permanent record per channel | A leak, and it misses channels that lost blocks opened |
| Ask the destinations | They have not seen the lost messages that matter: those that never left |
| Reopen each channel by name | Every new name needs that too, and a permanent record |
| An incarnation in each ordered send | Stops a sender that keeps running, but not one that restarts |
| Refuse an owner's ordered sends until `ledger reconcile --channels` | Chosen. One entry per client and application, without an expiry, because ORDER has none |

Applications are included: their state is rolled back with the channel, but that of their destinations and callers is not.

A wrong guess: that a destination without the restore's revision executes a message of the new incarnation, and then a lost one. A check for
it was written and removed, because its test showed that the bound on a sequence's lead already refuses the new message with `sequence_gap`.
`TestDestinationWithoutTheRestoreRefusesTheNewIncarnation` now depends on that bound.

## Counters

A restore rewound `governance`'s proposal numbers and ranks, and `lending`'s loan numbers. All now come from `app.AllocateNumber`, which
replaces `lending`'s deferral of releases. It stores the same bytes in incarnation 0, so no application needs a new version. The inbox
has `app.CursorProvider`, and the booking example has no counter. A fan-out's round is rewound too, but only names a channel.

## Cost

By reading, a ledger that was never restored makes one lookup in a nil map per ordered send, on the source. A keyed transaction is 1 to 6 bytes longer.

## What cannot be prevented

- The ledger cannot return a lost key's first result, or name the channels with a gap: only the lost blocks had them.
- It must believe a reconciliation and a key's creation time. A clock that is ahead by more than the outage dates a lost key as new.
- State that the lost blocks changed is old. A lender that lost a repayment accepts a second payment for that loan. Only the application knows what to correct.
