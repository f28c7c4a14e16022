# Agents restarted their search for a leader with every request

**Found by** a run on 16 machines whose ledgers could not start: they sent 60,000 packets per second, twice as many as under load ([packets](../../measurements/packets.md)).

**Cause.** A search backs off from 50 to 400 ms, but ends with the last request, after 3 s. The next request began again at 50 ms. An agent without any answer also asks three further ledgers every 2 s, so most searches were young.

**Fix.** A search that has found no leader continues at its last interval. It still starts a new pass over the replicas: without that, another order of the attempts left a connection to a follower at the end of `TestRelayersConnectOnlyToTheLeadersOfTheirLinks`.

Packets per second in `experiments/frame-counts`, with modelled acknowledgements, 60 s after a restart of the reference network:

| Missing | Before | After |
|---|---|---|
| The first replica of each ledger, so none has a leader | 23,900 | 16,400 |
| All of `hub-a`, so the others wait for their witnesses | 61,700 | 42,100 |

**Test.** `TestOccasionalRequestsDoNotRestartASearchThatHasBackedOff` counted 27 attempts for one request without the fix, and allows 9.

**Cost.** After a failed search, an idle agent whose first attempt reaches a dead replica waits up to 400 ms for its second, as an agent with a subscription does.

**What remains.** A waiting leader asks every replica of each witness twice per second, which is 10,700 of those packets. Asking only the last responder would delay the end of the wait by 500 ms after each change of that witness's leader. Recovery's polls are 9,300 in the first row.
