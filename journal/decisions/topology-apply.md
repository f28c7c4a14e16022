# Changing a network from a topology

**Problem.** A topology only created a network. Afterwards there was no description of it, and ten changes took ten commands in an order that the operator had to know.

**Design.** `NewPlan` builds the edited file as `init` would, in memory, and compares the two registries by name. So the file has one meaning and one validator, with line numbers. The plan is made
from the registry each time, so a repeat after a kill needs no state. The order is: settings, clients, new ledgers and pending links, policies, activation, removals.

| Option | Why not |
|---|---|
| One revision for everything | New links need two, and other hosts need their keys in between |
| Remove what the file lacks, without a flag | A link's removal is final, and an old file lacks every later link and client. `--prune` names what it would do |
| Retire a ledger that the file lacks | That drains for minutes and has its own choices |
| A revision number in the file, against stale files | A repeat after an interruption would fail that check. So an old file still undoes later changes of settings; the dry run lists them |

**A wrong guess.** The first version passed a link's signers only where they differed from the protocol's default. But `link add` without signers joins a group that the network has. On the demo network, a link that
should have had 5 of 7 attestors got 3 of 4, and the next `apply` wanted to remove it. The first run on real processes showed that. The plan now names every role.

**Open is not enough.** A link to an added ledger opens while that ledger still waits for its first start, so `--prune` removed the only working path. Links are now removed only while the ledgers of the remaining ones
answer. Delaying the activation instead would not have covered `registry resume`, which activates too. The [review](../reviews/restores-and-topology-apply.md) has the runs.

**Hosts.** The traffic is unknown at `init`, so "too small" uses the placement's loads, which are for the reference network's rate per ledger, against 60% of the cores. For that network it names all of 4 × 1 and of 16 × 2 cores
(2.1 cores needed), and none of 32 × 2, 64 × 1 or 8 × 8. Memory is not in the hosts file, and is not assessed.

**Times**, one run each on a busy machine: six revisions with a new ledger on the demo network took 6.7 s, and the export of 600 ledgers 0.4 s.

**Removed.** `topology export` and `topology apply` were never released, and no bug needs them, so the bug round took them out. Commit 26418dbd has their code. The assessment of hosts stays in `init`.
