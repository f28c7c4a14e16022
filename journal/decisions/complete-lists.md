# Every list is complete or says that it is not

**Problem.** With 1,501 closed channels, `health --all` listed 1,000 and printed `closed channels: 1000`. `messages --sender alice` was empty
while a message of her call was pending. Both had one cause: a bound or a filter in one layer that the next layer took for the whole. So every list,
count and filter was read for caps, samples, early ends of paging, silent ledgers, pruned logs and unknown names.

## Inventory

"Read" means that the verdict comes from the code alone. Each fixed row has a test.

| List or count | Finding | Verdict |
|---|---|---|
| Overview: stalled and closed channels | The first 1,000 of each, with no mark | **Fixed:** `next_channel_token` and `ListChannels` |
| `health`, the explorer's problems and channels | Took that page for all | **Fixed:** all pages, or a `list_incomplete` row |
| `stalled_channels` and its two other metrics; the explorer's count | Over the first 1,000 | **Fixed:** all pages |
| Unsettled: `sender` | Lacked the messages of a client's calls | **Fixed:** `caller` |
| Unsettled: `overdue` | Skipped a route group at its first message that was not overdue. Behind 2,500 messages on a 2-minute link, it listed 0 of 1 | **Fixed** |
| Unsettled and failed: an unknown application or client; the API's unknown destination; the explorer's unknown `kind` | An empty list | **Fixed:** refused |
| Failed: `sender` | Lacked the messages of calls | **Fixed** by listing too much, with a warning; see below |
| Failed: `via`, `overdue`, `unknown` in the Go SDK and the explorer | `via` matched nothing, and the others were ignored | **Fixed:** refused, as in the CLI |
| `refusals` | A ring of 8,192 entries, and a sample of those that clients can repeat, with no mark | **Fixed:** it prints how many it lacks, from the counters |
| The explorer's refusals | The same ring | **Fixed:** `pruned`. It does not report the sampling of `backlog_full` and `duplicate_message` |
| `health`: forgeries | Dropped the error of its read; counted only the ring | **Fixed:** `list_incomplete`; "at least" |
| The registry's `list` commands, `registry show`, `metrics config` | In a bundle, showed the stored revision if no ledger answered | **Fixed:** a warning |
| `application list` | Named one of the ledgers that did not answer | **Fixed:** names all |
| Overview: links, streams, applications, deferred streams, unknown ranges, totals | No bound | Complete (read) |
| Unsettled: paging, `destination`, `application`, `unknown`, `channel` | A page may be short or empty, and every reader follows the token | Complete (read) |
| Unsettled: `via` | The first and the latest attempt, which are all that a source keeps | As documented (read) |
| Unsettled: reasons | 100 traces per page; further rows have the general reason | No row is omitted (read) |
| `messages` over all sources | Names the sources that do not answer, and exits 1 | Says so (read) |
| Failed: pruned history or events | `isComplete`, a warning, `pruned` | Says so (read) |
| `ListArrivals` | The newest 64 | Says so: `truncated` (read) |
| Inbox and logs, in the API, both SDKs and the CLI | Paged; a cursor before the retained part or after the end is refused | Complete (read) |
| `ListRevisions`, `registry status`, `ListReplicas` | Paged by bytes up to `revision`; a row with the error of each silent ledger or replica | Complete (read) |
| `ledger losses` | Names the sources whose ranges are not known yet | Says so (read) |
| `ps` | The processes of the newest registry that it can get | No warning if no ledger answers (read) |
| `health`'s table | 10 rows per cause and 7 names per reason | Says how many more (read) |
| Link queries: batches, checkpoints | The caller continues after a short page; a 17th search of the history is answered `Pruned`, which is defined to include that | As specified (read) |
| Link queries: outboxes, cursors, pending sources | No bound, or a refusal above 2,048 items | Complete (read) |
| Queries of lending and governance | No bound on their sums and lists | Complete (read) |
| The explorer's messages and decisions | A cursor after 2 s of search, `upper_bound`, `missing`, `pruned` | Says so (read) |
| The explorer's front page and ledger page | 8 problems with their count; the 20 oldest unsettled and newest decided messages | Samples beside full lists (read) |
| The explorer's `code` of refusals, and any channel name | Any text is accepted | An unknown one truly matches nothing (read) |
| The reports of `audit` and `bench`; the defects in an archive's error | Examples beside totals, or in a message that says "incomplete" | Says so (read) |
| The TypeScript SDK | Its only list is `followInbox` | Complete (read) |

## Channels

| Option | Result |
|---|---|
| All channels in the overview | A client may have 1,048,576 closed ones. One read would delay the ledger's blocks, and every poll would carry them |
| A total and a flag | The count needs a scan, or a counter in the replicated state that old data lacks. The channel that a user looks for stays hidden |
| A page token in `GetOverviewRequest` | A replica of an earlier release ignores it, and returns the first page again as the last |
| **A token in the overview, and a new RPC** | Chosen. An earlier replica refuses the RPC, which `health` reports. Its own overview still has no token |

With 100,001 closed channels, `health --all --json` lists all in 2.0 s (one run, on a loaded machine). The explorer repeats that read every 4 s while it has a viewer.
Pages are read at different heights. A channel that is stalled or closed throughout is listed exactly once, because the token is a key.

## Callers

A route group already names the client that is charged for its messages, so the caller of an unsettled message needs no new state.
The header cannot carry it: an empty sender is how a destination knows that the application sent the message.

No log has the caller, and decoders of earlier releases refuse an event with a new field. So `--failed --sender` either omits the applications' failures or lists
those of every caller. It lists them, as it does for a pruned send, and warns.

**Cancellation.** The first idea was to let every caller cancel. That gives any client a power over existing applications: a caller whose call starts
a fan-out could cancel parts of it, and on an ordered channel one cancellation closes the channel for all. So the application opts in with
`app.CallerCancellable`, ordered messages are excluded, and any other caller gets an error that names the reason. Lending opts in. It needs rules version 4.
