# Offline proofs

## One checker, and what it costs

`verifier.VerifyProof` adds the hops and the outcome's certificate to one signature batch and then runs the destination's
`CheckChain`. Decoding plus verification with no cached key or signature, one EPYC core of a busy machine (load average 12 of 32),
`go test ./verifier -run '^$' -bench VerifyProof -cpu 1 -count 3`, batches of three packets, a 5-byte payload, no revisions:

| Hops | Signatures | Binary size | Three runs |
|---|---|---|---|
| 1 | 8 | 781 B | 466, 457, 459 µs |
| 2 | 11 | 1,100 B | 603, 505, 576 µs |
| 3 | 14 | 1,421 B | 729, 508, 489 µs |
| 4 | 19 | 1,868 B | 558, 545, 566 µs |

The noise exceeds the difference between path lengths. Loading the manifest is not included, and each embedded revision validates
the whole registry again.

## Later revisions

Options: a second function that takes the verifier's own revisions, or a registry that remembers its genesis. We chose the second:
a caller passes whichever registry it has, and cannot forget the revisions. A key that was revoked after the outcome gives a warning
and not a failure, because otherwise one revocation would void every older proof.

## JSON

`encoding/json` accepts duplicate, missing and differently cased keys, `null`, and several spellings of a value, so a reader and the
verifier could see different proofs. Instead of one check per field, `Parse` compares the input's tree twice: with the decoded structure
encoded again (shape and spelling), and with the document generated from the rebuilt binary proof (derived fields). A new field is
then checked without new code. The first version reported a bad hash or counter as an error in `version`, because `encoding/json` stops
at such a value; the test that edits every value and expects the hop's number found that.

## Two bundle bugs

Both made an honest ledger emit a batch or a history that does not decode or has wrong roots.

1. A batch mixes packets that have passed different numbers of hops, but a hop record serves one position of a path. The encoder
   shared the record anyway. The seeded split-and-merge test found it; reading the code had not. The encoder now writes one record
   per position, which repeats that hop's evidence. Sharing one record across positions would save those bytes, but the decoder would
   have to evaluate records in dependency order; that was not built or measured.
2. Packets that share a hop had to keep their batch order. Decisions on an ordered channel need not. The encoder now starts a new
   record when the order breaks.
