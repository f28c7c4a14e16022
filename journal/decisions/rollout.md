# Registry rollouts

## Problem

A revision must reach up to 60 ledgers with no coordinator, and the command that sends it can die at any point. Two different revisions
with one number split the network for good, since each binds its predecessor by hash.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What an interrupted change still needs | A plan file beside the revisions; or read it from the registry | The registry: a pending link, or an epoch after the active one, is the plan. No second file can disagree with it, and `registry status` works from a client's bundle. The cost is that `resume` activates everything that waits |
| One number, one revision | Require all ledgers; a majority; or one, plus a lock and saving before sending | One. Requiring more would forbid a revocation during an outage. This is safe for one operator directory. With two copies and a partition a fork is possible; it is then detected and every change is refused. A [sequencer](../reviews/open-weaknesses.md) has replaced this |
| Revoking the active epoch | Two revisions, like a rotation; or one | One. Between two, an interruption would leave signers on a revoked epoch. The cost: for a moment some ledgers do not know the new epoch, and what they refuse is retried. Under load everything settled 5.4 s later, against no retry for a rotation |
| Which epochs `revoke` takes by default | The active one; or all that have not ended | All. A stolen keyring also holds the epochs in their grace period and any staged one |
| Keys of a replaced replica | New keys for all members; or for that slot | That slot. Only the new host needs a bundle, and the others reach the threshold without it, so activation need not wait |
| A revision that a binary cannot apply | Let the ledger refuse it; or ask first | Ask every replica for its rules version and applications before signing. A refused revision would block all later ones, revocations included |
| The identity of the tool | The administrator client; or a process certificate | The process certificate, so revoking every client cannot lock the operator out |

## What failed

- `replica replace` first used the process list to see whether the old replica still ran. That list does not probe a loopback process whose
  keys are in the directory, so with hosts on one machine it saw no replica at all. It now asks each replica for its name and process ID.
- We expected the source to refuse a sender outside `allowed_senders`. It saves the message, and the destination fails it with `policy_refused`.
- The race test first expected a timeout equal to the floor to expire. The floor includes the destination's finality delay, which follows
  the decision, so those messages had 100 ms to spare: 0 to 9% expired, depending on the machine's load. With no finality delay at the
  destination, 17% do in each of four runs.

## Not solved

TLS certificates cannot be revoked, so a replaced replica's old credentials still authenticate under its name. Binding the certificate's
key in the process record would close that. Agents cannot be moved.

A hub that passes only probes cannot be built from real processes without a faulty relayer. A link limited to one packet per second stands
in for it in `internal/e2e`.
