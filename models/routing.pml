/*
 * The source's retries of one message with no deadline, as in internal/gateway/retry. outcome.pml shows that no order
 * of attempts breaks safety, so this model checks progress.
 *
 * Of two paths, the good one loses at most MAX_LOSS_COUNT attempts. The other loses everything, but may answer as many
 * probes; that bound stands for the growing hold-down. Both paths get false link reports, the faulty one without end.
 * The message must settle all the same. A timeout fires only once the attempt is lost, since an early one only adds
 * an attempt.
 *
 * The message may start withheld behind a reported stop. Both paths may be reported with a queue for good, as those of
 * two full ledgers or of a lying hub are. A queue postpones the resend of an overdue message until a timer fires, and
 * leaves the base rate to every resend. With -DQUEUE_WITHOUT_TIMER and -DQUEUE_STOPS_RESENDS it does not.
 *
 * With -DREPORTS_STOP_TIMEOUT a link that is reported as stopped has no timeout, with -DREPORTS_OUTRANK_ANSWERS an
 * answer does not refute a report, and with -DNO_PROBES a failed path is never probed. Each loses the message.
 */
#define MAX_LOSS_COUNT 2
#define MAX_REPORT_COUNT 3
#define WORKING  0
#define DEGRADED 1
#define DOWN     2

mtype = { sent, overdue, queued, settled };

mtype state = sent;
byte goodPath, path, lossCount, reportCount;
byte recorded[2];
bool isReportedStopped[2], hasRefutedReport[2];
bool isInTransit = true;
bool hasQueue, hasWaited;

#ifdef REPORTS_OUTRANK_ANSWERS
#define REPORTED(p) (isReportedStopped[p] -> DOWN : WORKING)
#else
#define REPORTED(p) (isReportedStopped[p] -> (hasRefutedReport[p] -> DEGRADED : DOWN) : WORKING)
#endif
#define CONDITION(p) (recorded[p] > REPORTED(p) -> recorded[p] : REPORTED(p))
#define IS_BEST(p) (CONDITION(p) <= CONDITION(1 - p))
#ifdef QUEUE_STOPS_RESENDS
#define HAS_TOKENS (!hasQueue)
#else
#define HAS_TOKENS true
#endif

inline resend(next) { path = next; state = sent; isInTransit = true; hasWaited = false }

/* An answered probe over the message's path shows that its attempt is lost. */
inline answerProbe(p) {
	recorded[p] = (p == goodPath -> WORKING : DEGRADED);
	hasRefutedReport[p] = true;
	if
	:: state == overdue && path == p -> state = queued
	:: else
	fi
}

proctype Source() {
end:	do
#ifdef REPORTS_STOP_TIMEOUT
	:: atomic { state == sent && !isInTransit && !isReportedStopped[path] ->
#else
	:: atomic { state == sent && !isInTransit ->
#endif
		state = overdue;
		recorded[path] = DOWN
	}
#ifndef QUEUE_WITHOUT_TIMER
	:: atomic { state == overdue && !hasWaited -> hasWaited = true }
#endif
	:: atomic { state == overdue && CONDITION(1 - path) < CONDITION(path) && (!hasQueue || hasWaited) && HAS_TOKENS ->
		resend(1 - path)
	}
	:: atomic { state == queued && IS_BEST(0) && CONDITION(0) != DOWN && HAS_TOKENS -> resend(0) }
	:: atomic { state == queued && IS_BEST(1) && CONDITION(1) != DOWN && HAS_TOKENS -> resend(1) }
	od
}

proctype Network() {
end:	do
	:: atomic { state == sent && isInTransit && path == goodPath -> state = settled }
	:: atomic { state == sent && isInTransit && path != goodPath -> isInTransit = false }
	:: atomic { state == sent && isInTransit && lossCount < MAX_LOSS_COUNT -> lossCount++; isInTransit = false }
	od
}

/* A probe is an attempt of the group's oldest message. This is another message, so the probe settles nothing. */
proctype GoodProbes() {
end:	do
	:: atomic { state != settled && (recorded[goodPath] != WORKING || REPORTED(goodPath) == DOWN && !hasRefutedReport[goodPath]) ->
		answerProbe(goodPath)
	}
	od
}

proctype FaultyHub() {
end:	do
	:: atomic { state != settled -> isReportedStopped[1 - goodPath] = !isReportedStopped[1 - goodPath] }
	:: atomic { state != settled && recorded[1 - goodPath] == DOWN && lossCount < MAX_LOSS_COUNT ->
		lossCount++;
		answerProbe(1 - goodPath)
	}
	:: break
	od
}

/* The last report of the good path may be false and stay. */
proctype FalseReports() {
end:	do
	:: atomic { reportCount < MAX_REPORT_COUNT ->
		reportCount++;
		isReportedStopped[goodPath] = !isReportedStopped[goodPath];
		hasRefutedReport[goodPath] = false
	}
	:: break
	od
}

init {
	atomic {
		select (goodPath : 0 .. 1);
		if
		:: hasQueue = true
		:: skip
		fi;
		if
		:: state = queued; isInTransit = false; isReportedStopped[0] = true; isReportedStopped[1] = true
		:: skip
		fi;
		run Source();
		run Network();
#ifndef NO_PROBES
		run GoodProbes();
#endif
		run FaultyHub();
		run FalseReports()
	}
}

ltl liveness { <> (state == settled) }
