# A power loss of all machines

## Question

Do the promises hold when every machine loses its unsynced writes at the same moment, under load? Rules version 5 changed the log's segments, the stored proof of a commit and the recovery.
One machine cannot answer that, because a killed process keeps its page cache. Eight machines are the fewest on which a hub's seven replicas have a machine each and one more has none of them.
