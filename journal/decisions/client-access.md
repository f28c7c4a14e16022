# Roles, cursors and moved ledgers

## Roles

The client that the manual created for Prometheus could read every payload and vote.

| Option | Verdict |
|---|---|
| The role in the TLS certificate | The state machine never sees a certificate, and a change would need a new bundle |
| A set of permissions per client | More than any current use needs, and each new RPC would need a registry change |
| Four ordered roles in the registry | Chosen |

A record without `role` is a writer, so released manifests keep their bytes and their meaning. One table names the least role of every path, and
admission refuses a path that is not in it. Admission has only the replica's newest registry, which can lack a promotion that the operator
has seen succeed, so a linearizable read confirms each refusal. The state machine checks the signer too, since anyone may submit its bytes.

## Cursors

Readers clamped a cursor into the retained range, so `--after 8` on five entries skipped the next three. Only the Go SDK noticed pruning, and only
in logs. One check in the API now covers the inbox, events, history and refusals, for every SDK and for direct callers. It follows a read barrier,
or a lagging follower would call a valid cursor ahead.

The cursor 0 still means the oldest retained entry: refusing it after a commit would break every consumer that stores no cursor.
`ListRevisions` accepts a number above the ledger's, because a client can learn a revision from another ledger first.

## Moved ledgers

A client asked only the ledger that it wanted for revisions, at the addresses that those revisions replace. Now it asks other ledgers once every
address has failed, five at a time in random order until one answers. Asking all at once would cost 240 handshakes on 60 ledgers for each outage,
and always the first five would fail for good once those have moved.

## The TypeScript client under refusals

The first test with 128 concurrent sends of 250 KB failed with an uncaught exception. One request's timeout destroyed the shared connection, and a stream
without a listener emitted that error. Streams now always have a listener, and a timeout is extended while the replica answers other requests.
