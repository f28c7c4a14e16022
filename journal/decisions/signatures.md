# Individual against threshold signatures

## Problem

At 30,000 messages/s the fallowmere preset is CPU-bound on 32 cores, and Ed25519 verification takes about 8 of 31. All replicas
together check about 110,000 certificates/s of 4.2 signatures each, at 18 µs per signature. Only about 1,200 validator and 1,100
committee certificates/s are made, so each is verified about 50 times, and a dearer certificate that is cheaper to verify can pay.

Every figure below comes from a shared 32-core EPYC machine with other load on it. Microbenchmarks are the minimum of 5 to 13
runs on one thread; the medians were up to 70% higher. They are in `experiments/threshold-libraries`.

## Cheaper batches of individual signatures

The commit "Prepare blocks in groups and share a term per key in signature batches" made two changes. One `Prepare` takes several
blocks, so batches are larger. `signature.Verifier` evaluates the batch equation itself with one term per key, where
curve25519-voi's `BatchVerifier` has a key term per signature. Microseconds per signature, with expanded keys; the figures of
`signature.Verifier` include its cache look-up:

| Signatures per batch | 4 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| 20 keys, `BatchVerifier` | 22.6 | 17.1 | 16.0 | 13.8 | 12.5 |
| 20 keys, `signature.Verifier` | 22.8 | 17.9 | 13.0 | 10.6 | 9.6 |
| 200 keys, `BatchVerifier` | 24.6 | 18.0 | 16.5 | 13.9 | 11.7 |
| 200 keys, `signature.Verifier` | 24.2 | 18.3 | 16.8 | 13.5 | 9.7 |

A single check takes 33 to 36 µs. The shared term gains 17 to 23% once a key has three or more signatures in the batch, and
nothing below that. The guess that it halves the cost was wrong. The batch size matters more: from 4 to 256 saves 40 to 55%.

## Libraries

Microseconds for 3 of 5 / 5 of 7. Cores are calculated at the rates above, for signing, combining and verifying together.

| Option | Upkeep | Signer | Coordinator | Verification | Cores |
|---|---|---|---|---|---|
| Individual Ed25519 | curve25519-voi, last changed 2023-09 | 15 | 0 | 54 / 90 | 8.4 |
| MuSig2, btcec v2.3.6 | released 2026-10 | 988 / 1,383 | 170 / 227 | 213 | 35 |
| BLS, gnark-crypto v0.22.0 | released 2026-12 | 282 | 329 / 540 | 1,628 | 183 |
| BLS, circl v1.6.5 | released 2027-01 | 641 | 766 / 1,115 | 3,570 | 400 |
| FROST, ours on curve25519-voi | ours, not audited | 117 / 152 | 83 / 119 | 18 to 24 | 3.6 to 4.2 |

The FROST cores include the individual fallback signatures and the coordinator's check. Its verification is an ordinary Ed25519
check, in a batch a quarter as large. btcec verifies no batches. Neither MuSig2 nor BLS comes close.

The module proxy refused these, so they could not be dependencies and are **not measured**. The notes are from their repositories:

- bytemare/frost implements RFC 9591 with Ed25519. Its last commit is from 2026-06, after a gap since 2024-10. It does t + 2
  separate point multiplications per signer, so it should sign more slowly than ours and still be a net gain. It is the library
  to try if it becomes available; its signatures have the same form.
- taurus's frost-ed25519 was last changed in 2021, predates the RFC, and says that it is not audited.
- taurus's multi-party-sig (2025-08, alpha releases) has only secp256k1, so verification would cost about what btcec's does.
- dedis/kyber v4 was refused too. Its fork drand/kyber v1.3.3 has threshold BLS and the interactive CoSi, and no FROST.

## The FROST design

It is `experiments/group-signatures/frost.patch`, which adds `hopgate up --group-keys`. Its base commit is lost (`cpu.md`), and it has conflicts
in four files of e13b129.

- `signature/frost` is FROST(Ed25519, SHA-512) with a trusted dealer. It reproduces the RFC's shares and signature, and
  `crypto/ed25519` accepts its signatures. It omits the RFC's subgroup check of commitments, which needs a full point
  multiplication for each of 2t points; it refuses small-order and non-canonical points, and ZIP-215 verification is cofactored.
  No cryptographer has reviewed this.
- An epoch has an optional group key. The members' shares are in the epoch's record, each encrypted under its member's seed, so
  key files do not change. A quorum with the signer bitmap 2^31 is one signature under the group key.
- **Every reply has the individual signature as well as the share** (15 µs more). The coordinator completes the individual quorum
  as before, and replaces it if the shares make a group signature that verifies. A slow signer, a lost nonce or a wrong share
  therefore adds no round trip and needs no recovery logic.
- Committees: a request carries the commitment list, and a reply carries new commitments. Watchers use the same code.
- Validators: the leader assigns a list to each log index when it replicates the block. Lists and new commitments travel in the
  headers of existing frames. The commitments of a block without a statement are assigned again.
- Nonces come from `crypto/rand` through the keyring, stay in memory, and are erased at their first use. Restoring a memory
  snapshot of a running signer could reuse one and reveal its share; individual signatures have no such risk.

### Measurements

`hopgate bench` on the preset for 30 s, with a 15 s window. CPU is in µs per message; evidence is in bytes per message. Overhead is
in ms: p50 over all messages, p99 over those sent in the first two seconds. The drain was cut to 10 or 12 s to keep the runs
short, so 11 to 14% of the messages were unfinished and there is no p99 of a whole run. The audits reported only those.

| Rate | Design | All | Replicas | Attestors | Relayers | Evidence | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 1,500 | group | 9,447 | 6,823 | 1,376 | 848 | 381 | 144 | 373 |
| 1,500 | individual | 9,445 | 7,430 | 950 | 665 | 683 | 188 | 414 |
| 1,500 | group | 9,500 | 6,931 | 1,341 | 827 | 367 | 193 | 426 |
| 1,500 | individual | 9,393 | 7,378 | 954 | 666 | 697 | 161 | 350 |
| 1,500 | group | 9,066 | 6,585 | 1,289 | 805 | 375 | 168 | 367 |
| 1,500 | individual | 9,264 | 7,281 | 939 | 660 | 688 | 172 | 395 |
| 10,000 | group | 2,520 | 1,917 | 320 | 193 | 297 | 139 | 342 |
| 10,000 | individual | 2,694 | 2,227 | 226 | 152 | 487 | 140 | 332 |

- At 1,500/s the designs cost the same CPU: replicas save 8%, and attestors and relayers spend it. Evidence is 46% smaller.
- At 10,000/s there is **one** usable pair, from before the fix under "What failed". The total fell by 6.4% and the replicas' CPU by
  14%. In the last 8 s of the load, replicas went from 17.5 to 14.6 cores, attestors and relayers from 2.7 to 3.8, and the total
  from 20.8 to 19.1. Evidence is 39% smaller.
- Overhead differs by less than the noise.
- 30,000/s was not measured. The calculation gives 4.2 to 4.8 cores less. Take that as an upper bound: it has 1.0 core for what
  attestors and relayers add at 30,000/s, and they added that much at 10,000/s already.
- At 1,500/s, 88 to 89% of the pushed validator certificates and nearly all committee certificates had the group form. The rest
  had no commitment list, probably because a new leader has no preferred signers until its first certificate.

### What failed

- Three more runs at 10,000/s overlapped with a second 384-process network and saturated the machine (load average over 200).
  Overhead was seconds in both designs (p50 10.5 s and 1.9 s with group keys, 3.7 s without), and both logged refusals of evidence
  (3,566 and 36 against 4,755), whose codes were not recorded. The series was repeated at 1,500/s, which fitted.
- In one of those runs only 53% of the validator certificates had the group form. One 20 ms timeout changed the preferred signers,
  which makes the lists of a whole finality delay useless. With a group key they now change after 16 timeouts in a row, or at
  once when a connection breaks, and the leader keeps 48 commitments per signer instead of 16. The price is 20 ms on up to 16
  certificates when a signer hangs. This is not measured under saturation, where **the fallback removes the gain just when it is
  needed** and the signing cost remains.
- The optimistic protocol lowers a key set's threshold to 1 for claims and challenges and reads the member from the bitmap. It
  would have accepted a group quorum as member 31, so its copy of the key set now drops the group key.

### Not built

- FROST with one binding factor and summed commitments needs one point multiplication per signer instead of t, and would cut the
  attestors' added cost. It is not the RFC's scheme.
- MuSig2 on Ed25519, with the verifier caching an aggregate key per signer bitmap, needs no dealer and no change to rotation, and
  the evidence still names its signers. It has no standard and no test vectors.

### What adoption needs

- The specification (sections 5, 6, 9 and 11), test vectors, forged group evidence in the attack catalog, and the TypeScript
  verifier: the epoch's `group` field and its rules, and the bitmap 2^31. It needs no new cryptography.
- Rotation: a new epoch has no group key today, and so returns to individual signatures. A full rotation can deal one. Replacing
  one member cannot without the others' seeds. The dealer sees the group's private key, as `init` sees all keys today.
- The frames between replicas and between agents have version 2, so old and new binaries do not interoperate.
- A group signature does not name its signers, so conflicting certificates no longer show which members signed both.

## Choice

Individual signatures stay. The measured gain of group signatures is 0 to 6% of the CPU and nothing in overhead, and it shrinks
under saturation. Their clear gain is 40% less evidence, and individual signatures already meet that limit at peak. Against that
stand a signing protocol of our own that no cryptographer has reviewed, in which one reused nonce leaks a key share, and
certificates that no longer name their signers. Reconsider when a well-kept FROST library can be a dependency.
