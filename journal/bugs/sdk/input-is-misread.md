# Numbers, empty lists and protocol names were misread in silence

**Found by** a model tester (input). `challenge_window_ms: 600.000` gave 600 ms, and `0400` gave 256. `allowed_senders: []` allowed everyone. A message's policy took any protocol name, so `light-client` was `no_path`, and a misspelled one narrowed the policy.
`send --batch` sent only the last element of a JSON array. `timeout_ms: 60000.0`, a trailing `---` and `--timeout 7d` were refused, and a quoted number got a message without its cause.

**The same mistake elsewhere.** Every integer flag read a padded number as octal, so `inbox --commit 010` committed 8. `allowed_sources` and `protocols` had the empty list too. Applications and clients without an SDK reach the ledger with an unchecked policy.

**Fix.**

| Input | Now |
|---|---|
| `600.000` or `0400` under an integer key of a topology or hosts file | Refused, with the plain spelling. The keys come from the types, so `site: 01` is still text |
| An empty `allowed_senders`, `allowed_sources` or `protocols` there | Refused. The registry cannot store "nobody", and a list whose entries are commented out does not mean "everybody" |
| A padded integer flag; days in a duration flag | Read as decimal; as 24 hours |
| A protocol name in either SDK or a command | Normalized as in a topology, or refused. Under rules version 5 the ledger refuses an unknown one too |
| A batch that starts with `[` | Refused before any line is sent |

`policy set --allowed-senders=` still lifts the restriction, because that is its documented meaning.

**Tests.** `TestValueIsReadAsMeantOrRefused`, `TestNumberFlagsAreReadAsMeant`, `TestPolicyNamesOnlyKnownProtocols`, `TestSendWithAnUnknownProtocolIsRefused`, `TestParseLine` and `TestBatchOfAJSONArraySendsNothing` failed without the fixes. Both of the tester's scripts pass.

**Cost.** A topology with an empty allow list or a padded number, and a send that names an unknown protocol beside a known one, now fail. The Go SDK links the three protocols.
