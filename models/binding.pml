/*
 * One message ID under forgeries, pruning and rollbacks. Up to three messages have the ID: the source's
 * first, a second that it saves after an undetected rollback, and a forged one. Attempts and
 * acknowledgements may arrive any number of times, in any order, or never. Each end may be restored once.
 * outcome.pml covers deadlines and liveness.
 *
 * Each unsafe variant removes one rule:
 *   -DNO_DIGESTS        the source settles without comparing digests;
 *   -DPRUNED_CONFLICTS  a missing digest counts as another message's;
 *   -DNO_STREAM_ENDS    a restored destination decides an ID that a lost block may have decided;
 *   -DLOST_ATTEMPTS     the destination accepts attempts from before the source's restore.
 */

#define NONE   0
#define FIRST  1
#define SECOND 2
#define FORGED 3

/* Verdicts. An acknowledgement with the digest NONE reports an unknown outcome. */
#define EXECUTED 1
#define FAILED   2
#define UNKNOWN  3

bool isAttemptSent[4], isAcknowledgementSent[16];
bool isSourceRolledBack, isSourceRestored, isDestinationRestored;
byte saved = FIRST, settled, decided, retainedDigest;
byte executionCount[4];
/* What the sender of each message was told. It repeats or refunds a message that did not execute. */
bool isReportedExecuted[4], isReportedUnexecuted[4];

inline receiveAttempt(message) {
	if
	:: decided == NONE -> decided = EXECUTED; retainedDigest = message; executionCount[message]++
	:: decided == NONE -> decided = FAILED; retainedDigest = message
	:: else
	fi;
	isAcknowledgementSent[4 * retainedDigest + decided] = true
}

inline settleMessage(outcome) {
	settled = outcome;
	if
	:: settled == EXECUTED -> isReportedExecuted[saved] = true
	:: else -> isReportedUnexecuted[saved] = true
	fi
}

inline receiveAcknowledgement(digest, verdict) {
	isAcknowledgementSent[4 * digest + verdict] && saved != NONE && settled == NONE ->
#ifdef NO_DIGESTS
	settleMessage(verdict)
#else
	settleMessage((digest == saved -> verdict : FAILED))
#endif
}

active proctype Source() {
end:	do
	:: atomic { saved != NONE && settled == NONE -> isAttemptSent[saved] = true }
	:: atomic { receiveAcknowledgement(FIRST, EXECUTED) }
	:: atomic { receiveAcknowledgement(FIRST, FAILED) }
	:: atomic { receiveAcknowledgement(SECOND, EXECUTED) }
	:: atomic { receiveAcknowledgement(SECOND, FAILED) }
	:: atomic { receiveAcknowledgement(FORGED, EXECUTED) }
	:: atomic { receiveAcknowledgement(FORGED, FAILED) }
#ifdef PRUNED_CONFLICTS
	:: atomic { receiveAcknowledgement(NONE, EXECUTED) }
#endif
	:: atomic { saved == NONE && !isSourceRestored -> saved = SECOND }
	/* The status of a lost message is unknown_message. */
	:: atomic { saved == NONE && isSourceRestored && decided == NONE -> isReportedUnexecuted[FIRST] = true }
	od
}

active proctype Destination() {
end:	do
	:: atomic { isAttemptSent[FIRST] -> receiveAttempt(FIRST) }
	:: atomic { isAttemptSent[SECOND] -> receiveAttempt(SECOND) }
	:: atomic { receiveAttempt(FORGED) }
	:: retainedDigest = NONE
	od
}

active proctype Rollbacks() {
end:	do
	:: atomic {
		!isSourceRolledBack ->
		isSourceRolledBack = true; settled = NONE;
		if
		:: saved = NONE
		:: skip /* the backup has the message */
		fi
	}
	:: atomic {
		isSourceRolledBack && !isSourceRestored ->
#ifndef LOST_ATTEMPTS
		isAttemptSent[FIRST] = false; isAttemptSent[SECOND] = false;
#endif
		isSourceRestored = true
	}
	:: atomic {
		!isDestinationRestored ->
		isDestinationRestored = true; retainedDigest = NONE;
#ifdef NO_STREAM_ENDS
		decided = NONE
#else
		decided = UNKNOWN
#endif
	}
	od
}

#define isTrue(message) (executionCount[message] <= 1 && \
	(!isReportedExecuted[message] || executionCount[message] == 1) && \
	(!isReportedUnexecuted[message] || executionCount[message] == 0))

ltl safety { [] (isTrue(FIRST) && isTrue(SECOND)) }
