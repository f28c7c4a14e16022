/*
 * The outcome protocol for one message: delivery, retries, cancellation, expiry and lossy
 * acknowledgements. Paths may drop, repeat and reorder, so a set of sent packets models them: a
 * packet in the set may arrive any number of times, or never. The source's and the destination's
 * clocks pass the deadline independently.
 *
 * With -DSOURCE_FAILS the source fails the message by itself after the deadline, which is unsafe.
 * check-outcome.sh runs both variants.
 */
#define NONE      0
#define EXECUTED  1
#define CANCELLED 2
#define EXPIRED   3

bool isDeliverSent = true, isCancelSent, isExpireSent;
bool isAcknowledgementSent[4];
bool isCancelling, isSourceLate, isDestinationLate;
byte decided, settled, decisionCount, executionCount, callbackCount;

inline settle(verdict) { settled = verdict; callbackCount++ }

/* The first decision stands. Every attempt makes the destination report it again. */
inline receive(verdict) {
	if
	:: decided == NONE ->
		decided = (isDestinationLate -> EXPIRED : verdict);
		decisionCount++;
		executionCount = executionCount + (decided == EXECUTED)
	:: else
	fi;
	isAcknowledgementSent[decided] = true
}

inline acknowledge(verdict) {
	if
	:: settled == NONE -> settle(verdict)
	:: else
	fi
}

active proctype Source() {
	do
	:: atomic { settled == NONE && !isCancelling -> isCancelling = true }
	:: atomic { settled == NONE && !isSourceLate && !isCancelling -> isDeliverSent = true }
	:: atomic { settled == NONE && !isSourceLate && isCancelling -> isCancelSent = true }
	:: atomic { settled == NONE && isSourceLate -> isExpireSent = true }
	:: atomic { isAcknowledgementSent[EXECUTED] -> acknowledge(EXECUTED) }
	:: atomic { isAcknowledgementSent[CANCELLED] -> acknowledge(CANCELLED) }
	:: atomic { isAcknowledgementSent[EXPIRED] -> acknowledge(EXPIRED) }
#ifdef SOURCE_FAILS
	:: atomic { settled == NONE && isSourceLate -> settle(EXPIRED) }
#endif
	od
}

active proctype Destination() {
end:	do
	:: atomic { isDeliverSent -> receive(EXECUTED) }
	:: atomic { isCancelSent -> receive(CANCELLED) }
	:: atomic { isExpireSent && (isDestinationLate || decided != NONE) -> receive(EXPIRED) }
	od
}

active proctype Clocks() {
end:	do
	:: atomic { !isSourceLate -> isSourceLate = true }
	:: atomic { !isDestinationLate -> isDestinationLate = true }
	od
}

/*
 * Registered links may lose everything for good. After both clocks pass the deadline, the
 * settlement link loses nothing: the packets that it carries are the only ones left.
 */
active proctype Losses() {
end:	do
	:: atomic { isDeliverSent -> isDeliverSent = false }
	:: atomic { isCancelSent -> isCancelSent = false }
	:: atomic {
		!(isSourceLate && isDestinationLate) ->
		isExpireSent = false;
		isAcknowledgementSent[decided] = false
	}
	od
}

/* Under weak fairness, these are the steps that the settlement link is bound to take. */
active proctype Settlement() {
end:	do
	:: atomic { settled == NONE && isSourceLate && isDestinationLate && !isExpireSent -> isExpireSent = true }
	:: atomic { isExpireSent && isDestinationLate && !isAcknowledgementSent[decided] -> receive(EXPIRED) }
	:: atomic { settled == NONE && isAcknowledgementSent[decided] -> acknowledge(decided) }
	od
}

ltl safety { [] (decisionCount <= 1 && executionCount <= 1 && callbackCount <= 1 && (settled == NONE || decided == NONE || settled == decided)) }
ltl authority { [] (settled != NONE -> decided != NONE) }
ltl liveness { <> (callbackCount == 1) }
