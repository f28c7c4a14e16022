# "Not now"

## Problem

A full inbox answered with an application error, which is an execution: the message was reported as `executed`, was in no inbox, and its successor
ran. A handler whose `Send` met a full backlog had the same fault, and an outcome callback that did so was never repeated.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where does the message wait? | On the link: it would block other applications. Only at the source: it would need a new journey, challenge windows included | At the destination under a quota, and at the source beyond it |
| In what structure? | A FIFO: an application can defer one message and accept the next, and rotating rewrites the payloads | Keys, with a bitmap per stream, so that other messages need no lookup |
| When is it tried? | All of them after each write: up to 256 MiB of reads each time | Passes that end after 16 deferrals in a row and continue round-robin |
| Who defers for a refused `Send`? | Each application: existing ones return the error and would stay wrong | The gateway, for the transient codes |
| Where does a callback wait? | In the backlog, as an unsettled message: one that waits for backlog room would hold that room | In a queue of its own |

Governance still lets a proposal pass when only some ledgers refuse its actions, because one unreachable ledger must not veto the others. The
result now says so, and `--wait` exits 1.

## What the first version missed

The source did not know about deferrals. In a gateway test with 501 waiting messages it sent 73 attempts over the slower path in five minutes, and
by the retry rules a lost message behind the deferred one would not have been resent. Acknowledgements now list deferred messages, and the source
moves them to a group of their own. The same test then sends none over the slower path.

The first notice omitted the direct successor of a deferred message, because that was reported before it was indexed. One such message was enough
for 9 attempts over the slower path.
