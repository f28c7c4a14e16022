# Failover and overload at full size

## Question

Failover and overload meet their targets on up to 14 ledgers, and miss them on the reference network at 30,000 messages/s. Which queue forms first there, do the resends cause it,
and why does a source refuse late? Smaller networks do not show these faults, so the runs use one otherwise idle machine of 32 cores, on which all replicas share one disk.
