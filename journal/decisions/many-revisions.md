# The cost of many revisions and hosts

## Problem

Each command and each start built the whole registry once per revision, and checked every key again. With 1,500 clients, 50 revisions raised a `send` from 63 to 510 ms of CPU.
`bundle --all-hosts` read the state of every host twice per host.

## Revisions

| Option | Result |
|---|---|
| A cached snapshot of the registry | Not built. It is the only constant cost, but proofs need each revision's change tree, and a directory would trust a file that no operator signed |
| Skip the keys that the previous registry has | Built. It also shortens each single revision on a replica's event loop |
| Merge all revisions, and build once | Built. A revision's cost no longer depends on the registry's size |
| Check only the signatures of handovers and of the last revision | Built. Each revision binds its predecessors by hash |
| Keep the decoded revisions | Built. Five callers decoded all of them again |

Together a revision of one record takes 75 us (`BenchmarkApplyAll`, 1,000 revisions, 1,500 clients, a loaded machine), against about 9 ms. The changes were not measured one by one.
The cost is still linear in the bytes of all revisions. The verifier of proofs applies them one at a time, as the specification says. The TypeScript SDK is unchanged, and so is an agent that fetches revisions singly.

## Bundles

The residency is loaded once, hosts are written concurrently, and all bundles at first linked one copy of the public files. For 1,000 hosts and 1,143 processes, one run each on a loaded machine:

| | Time | CPU | Disk |
|---|---|---|---|
| Before | 71.9 s | 87 s | 479 MB |
| After | 2.2 s | 3.4 s | 42 MB |

The hard links were a mistake: `tar` stores such a file once, so one bundle could not be extracted from an archive of all (`TestEachBundleIsExtractedAloneFromAnArchiveOfAll`). The files are now copied, without a sync.
For 1,000 hosts, 1,034 processes and no revision, that took 1.2 and 2.3 s and 380 MB, against 1.7 s with links, on a loaded machine. Many revisions were not measured.
A second `bundle --all-hosts` of that network took 9 to 16 s, and 13 s with links, while none of its 200 ledgers ran. The probable cause is that the command first asks the bundled hosts for revisions.
