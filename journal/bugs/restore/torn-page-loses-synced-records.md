# A torn write of the log's last page could destroy synced records

**Found by** a model tester (storage), who zeroed the last page of a log and lost up to 17 synced records without an error. All replicas write the same entry at
the same time, so one power loss can do that to a majority.

**Cause.** Each append wrote the partly filled last page again, and so did each start. The tests tore writes into old and new sectors, which both have the synced bytes.

**Fix.** A synced record ends at a page boundary. The padding is an entry after a gap, which every release with disk format 3 ignores, so the format keeps its version.
A start continues an unpadded log in a new segment, and rewrites the last record only if a direct read does not find it. The log's retention now counts the padding:
8 MiB of 30-byte entries would otherwise take 1 GiB.

| Option | Verdict |
|---|---|
| A second copy of the last page | Not built: it needs no space, but a second write for each append, and the disk is the limit at the peak |
| Padding to 512 bytes | A device with 4 KiB sectors still rewrites the whole page |
| Padding the commits of data files too | Built and removed, and [restored later](#data-files). It turned the last page of each commit into garbage, and the history's files were then copied. A torn chunk is reported as corruption, and the replicas commit at different times |

**Tests.** `TestWriteThatDestroysItsPagesLosesNoSyncedRecord`, `TestSyncedRecordOfEverySizeEndsAtAPageBoundary`, `TestOpenDoesNotRewriteARecordThatTheDeviceHas`, `TestFootprintCountsThePaddingAlsoAfterARestart`.

**Cost.** No more bytes are written, because each write was whole pages before. A lightly loaded log takes more space: after 150 s at 85 messages/s it had 17 and 19 MiB, against 4 and 3 MiB. The latency of an append was not measured.
54749450 opened those logs with all 12,988 messages.

**Left.** A file system without direct reads still gets the rewrite at a start. A first page of a new segment that is torn into garbage, and not into zeros or old sectors, counts as corruption.

## Data files

A commit still rewrote the last page of a data file, so a power loss could cost a replica its disk. The padding is now back, as a chunk that no index entry names, which earlier releases take for garbage. An unpadded file is not continued.

The copies that had ended the first attempt came from the tests' proportions: files of one page, and commits of 200 bytes. A real file has 8,192 pages. With records and files 256 times as large,
`TestColdQueuesAreNotCopied` and `TestLongLivedQueuesAreNotCopiedAndLeaveLittleGarbage` pass with their assertions unchanged. The crash tests keep the small sizes, and so move padded files all the time.

A copy of the last page in Pebble's commit needs no padding. It was not built: it adds a repair at each start, which would also hide damage to a small file.

**Tests.** `TestTornWriteDamagesNoCommittedRecord`, which was an expected failure, and `TestFileWithoutPaddingIsNotContinued`.

**Cost.** 2 KiB on average for each file that a commit writes, about every 10 to 45 s. A queue that gets under about 4 KiB per commit is copied once the garbage exceeds 2 MiB [calculated].
