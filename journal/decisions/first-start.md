# No file starts a ledger on another host

**Problem.** A first bundle had an `INITIAL` mark for each replica. Installed again on emptied hosts, it started the ledger anew and reused its IDs.
[An expiry after 24 hours](../reviews/limits-without-a-fix.md) only narrowed that, and containers had no way to put a mark on an empty volume.

Both installations have the same files, so the difference must come from outside them: from a step that works once.

| Option | Verdict |
|---|---|
| Every bundle has marks that count as copies, and `finish-restore` releases incarnation 0 | Not built. Each rebuilt host would look like a copy, a new ledger would need all its members, and it would begin in a later history, where discarded data is never deleted |
| The command names the waiting disks by a stored random ID | Not built. A machine image of a waiting host has that ID, and a repeated command would start it again |
| **The command names the waiting processes by a token in their memory** | Chosen |
| No marks at all: a local replica runs that command itself | Not built. One mechanism fewer, but every local start would depend on a round of TLS requests |

## The design

A bundle has no data. `ledger first-start` reads the empty replicas' tokens, then checks the ledger's permit, replaces the permit with those tokens, and sends them.
A replica that gets its token stores term 1, which is the state of a marked disk, so the recovery rule is unchanged.

- **The order matters.** The permit shows that the ledger has never started, so it is read after the tokens. A process that was empty then, and still is, has acknowledged nothing.
  So its token stays safe for ever, and an interrupted command continues from the stored tokens, even in a copy of the directory.
- **Marks remain in the directory of `init`,** so a local `up` is one command. They start a ledger without the permit, so a marked replica discards it before its first vote.
  Discarding it when the disk is formatted would strand a ledger with one replica beside the operator and the others on bundles.
- **A replica can join before its token arrives,** from the peers that got theirs first. It then reported a lost disk to `health`, so the late token clears that.

It deleted the permits of marks, `bundle --initial`, the meaning of `--replacement`, and the expiry. The old permits used the change time, so a `chown` cost them; the new one survives that.

## What remains

`--force` starts a ledger without a permit, which a copy of the operator's directory needs. It is refused where the ledger is known to have answered.
A volume snapshot of the operator's directory from before the first start keeps the permit, as it keeps every other identity.
