# Tables for long-lived keys

## Problem

At 9a6fbb7e and 30,000 messages/s, signature checks took 23.5% of all CPU: 13.1 in `Prepare`, 6.6 at admission and 3.7 in agents. A quarter of that was the square root
that decompresses each signature's R. [The counts](../measurements/evidence-cost.md) show 162,000 checks/s, but a process sees only 123 keys (median; at most 164), and they last for an epoch.

## Options

A unit is one addition of points, about 170 ns on the loaded machine. A doubling is 0.9, and a decompression or an inversion 32. These are calculated per signature, with 8 for hashing and look-ups.

| Option | In an entry's batch | In one certificate | Objection |
|---|---|---|---|
| The batch equation, as before | 120 | 185 | |
| Weights of 64 bits | 105 | 175 | A weaker bound for one eighth |
| The batch equation with wide windows per key | 103 | 140 | |
| The same, with the x of R sent as an untrusted hint, and short weights | 53 | 77 | 32 B per signature on the wire, for only the 55% of checks that are not upstream hops |
| **Compute R = [S]B − [k]A from comb tables, and compare the bytes** | 71 | 79 | Memory, and curve formulas of our own |

The last needs no random weights, no format change and no batch, and it helps under every rules version.

One addition took 144 to 208 ns with circl's `fp25519`, 182 to 316 with `filippo.io/edwards25519/field`, and 312 to 401 with five limbs in plain Go. The AVX2 code of curve25519-voi
takes 183 to 216 inside its multiplication, and exports no field. So the field arithmetic is circl's, and ours is the two formulas of RFC 8032 and the comb.

## Why it is safe

- A table only accepts. It does so if S is reduced and R is the canonical encoding of the computed point, which implies the cofactored equation of ZIP-215.
  curve25519-voi decides every other check, so a result does not depend on which keys have tables.
- The formulas are complete, so no input is a special case. Nothing is secret.
- Tests compare it with the library on 6,072 pairs of edge and random scalars, and on all pairs of 30 points of small and mixed order.

## Measurements

A trace of every call on the reference network in virtual time was replayed for 19 of its processes, 12 times (60 s), with the CPU caches flushed between calls.
The variants ran at the same time on two CPUs. Times are µs per signature; the mean includes building the tables.

| Teeth and rounds of a key's table | Mean | Last 10 s | MB per process |
|---|---|---|---|
| No tables | 23.4 | 24.6; 23.4 | 0 |
| **8 and 8** | 15.9 | 14.7; 13.5 | 5.8 |
| 7 and 10 | 15.7 | 17.1; 16.4 | 2.9 |
| 8 and 16 | 16.5 | 16.0; 16.2 | 2.9 |
| 7 and 10, then 10 and 7 from the 128th use | 16.4 | 15.3; 13.6 | 10.0 |
| 6 and 15, then 8 and 8 from the 64th use | 16.5 | 18.2; 14.3 | 4.1 |

A second size gains nothing. With warm caches, a certificate of four signatures takes 63 µs instead of 145, and a table 340 µs.

The first version took 17.3 µs instead of 14.1. It copied each addend in the loop that computes its index, where few cache misses overlap: 3.9 µs per signature.
A loop that only touches the addends, and an addition in place, removed the difference.

Later, on one CPU with other load, the mean was 20.8 µs. Transposing a scalar's bits by multiplications instead of a loop per bit gave 20.5, and a table from the 4th to 19th use
instead of the 8th to 39th gave 19.7. An addition without a branch on the sign gained 0.1 and was not kept. Cache misses are still a fifth of the time.

On a real network of 14 ledgers at 3,000 messages/s for 45 s, f7becf8b and 2240fc34 ran side by side, once. CPU under load fell from 668 to 615 µs per message, that of attestors
from 57 to 43, and the median RSS grew from 47 to 50 MiB. `BenchmarkReplay` has only 3 s of load, so it mostly measures the building of the tables.

The batch equation stays for keys without a table: in a command that checks one proof, and beyond 256 busy keys.

## The library's batch verifier

Our own batch equation gave the signatures of one key a shared term, and searched a failed batch in parts. Keys that repeat now get tables, so it had 0.55% of the CPU of 12 ledgers, most of it during the start.
`BenchmarkVerifyWithoutTables` ran alternately, three times, on a shared machine. Times are µs per call.

| Signatures; keys | Our equation | curve25519-voi's, in parts of 512 | In parts of 64 |
|---|---|---|---|
| 4; 4 | 96; 97; 91 | 107; 99; 99 | 84; 89; 99 |
| 32; 32 | 552; 556; 522 | 571; 607; 590 | 531; 579; 565 |
| 200; 150 | 2,392; 2,839; 2,704 | 2,994; 3,266; 3,076 | 3,636; 3,573; 3,729 |
| 200; 20 | 2,128; 1,845; 2,071 | 2,975; 3,126; 2,972 | 3,666; 3,104; 3,525 |

The library takes 5 to 25% longer where keys seldom repeat, which is about 0.1% of all CPU. It replaces 170 lines of our own cryptography. One invalid signature without a table now has its whole part checked singly,
at about 48 µs each. The worst case, a batch of only invalid signatures, is as before. A network in which a process uses over 256 keys was not measured.

## Prefetch instructions

The loop that touches the addends has 1.6% of all CPU. I expected `PREFETCHT0`, one round ahead, to hide that time. `BenchmarkVerifyWithColdTables` took 725, 739, 766, 786 and 700 µs with it, and 761, 731, 701, 779 and 740 without.
The samples moved to the instruction itself, so the wait is probably for the page tables of the virtual machine. `experiments/replica-cpu/prefetch-instruction.patch` has it.
