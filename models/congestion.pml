/*
 * A source with two paths to one destination. The hub on the preferred path may drop any attempt and give
 * any hint at any time; the other path is honest. A client keeps submitting until MESSAGE_COUNT sends are
 * saved. Time is counted in ticks, and the clock advances only when the source has nothing left to do.
 *
 * The assertions bound how long a client is refused, and how long a saved message waits for its outcome.
 * Each unsafe variant removes one rule:
 *   -DUNBOUNDED_EXTENSION  a reported delay extends the timeout without a limit;
 *   -DNO_DISTRUST          a report is believed again right after an extension has timed out;
 *   -DNO_MINIMUM_RATE      a hint may set the rate 0, and the source never avoids a limit.
 */

#define MESSAGE_COUNT 3
#define ROUND_TRIP 2
#define EXTENSION_LIMIT 3
#define DISTRUST_DURATION 6
/* At the lowest rate, one message is released per SLOWEST_RELEASE ticks. */
#define SLOWEST_RELEASE 4
#define AVOIDANCE_INTERVAL 3

#define MAX_REFUSAL (SLOWEST_RELEASE + 1)
#define MAX_AGE (SLOWEST_RELEASE + 2 * (ROUND_TRIP + EXTENSION_LIMIT) + ROUND_TRIP)

#define UNSAVED  0
#define QUEUED   1
#define ON_HUB   2
#define ON_OTHER 3
#define SETTLED  4

byte phase[MESSAGE_COUNT], age[MESSAGE_COUNT], attemptAge[MESSAGE_COUNT];
byte savedCount, extension, distrust, releaseWait, refusalDuration, index;
bool isLimited, isFailedOver;

#define hasQueue (savedCount > 0 && phase[savedCount - 1] == QUEUED)
#define isRestricted (isLimited && !isFailedOver)

inline moveMessages(from, to) {
	for (index : 0 .. MESSAGE_COUNT - 1) {
		if
		:: phase[index] == from -> phase[index] = to; attemptAge[index] = 0
		:: else
		fi
	}
}

/* The hub reports a delay. A source that has failed over takes that for a recovery, and stops resending. */
inline reportDelay() {
	if
	:: distrust == 0 ->
#ifdef UNBOUNDED_EXTENSION
		extension = extension + 1;
#else
		extension = (extension < EXTENSION_LIMIT -> extension + 1 : extension);
#endif
		isFailedOver = false
	:: else
	fi
}

inline releaseMessage() {
	if
#ifdef NO_MINIMUM_RATE
	:: hasQueue && !isRestricted ->
#else
	:: hasQueue && (!isRestricted || releaseWait >= SLOWEST_RELEASE) ->
#endif
		phase[savedCount - 1] = (isFailedOver -> ON_OTHER : ON_HUB);
		releaseWait = 0
	:: else -> releaseWait = (hasQueue -> releaseWait + 1 : 0)
	fi
}

/* A timeout starts a failover. The resend follows one tick later, after the probe, so a hint can intervene. */
inline checkTimeouts() {
	if
	:: isFailedOver -> moveMessages(ON_HUB, ON_OTHER)
	:: else ->
		for (index : 0 .. MESSAGE_COUNT - 1) {
			if
			:: phase[index] == ON_HUB && attemptAge[index] >= ROUND_TRIP + extension -> isFailedOver = true
			:: else
			fi
		}
		if
		:: isFailedOver && extension > 0 ->
#ifndef NO_DISTRUST
			distrust = DISTRUST_DURATION;
#endif
			extension = 0
		:: else
		fi
	fi
}

inline submitSend() {
	if
	:: savedCount < MESSAGE_COUNT && hasQueue ->
		refusalDuration++;
		assert(refusalDuration <= MAX_REFUSAL);
#ifndef NO_MINIMUM_RATE
		isFailedOver = isFailedOver || refusalDuration >= AVOIDANCE_INTERVAL
#endif
	:: savedCount < MESSAGE_COUNT && !hasQueue -> phase[savedCount] = QUEUED; savedCount++; refusalDuration = 0
	:: else
	fi
}

inline advanceClock() {
	distrust = (distrust > 0 -> distrust - 1 : 0);
	for (index : 0 .. MESSAGE_COUNT - 1) {
		if
		:: phase[index] == ON_OTHER && attemptAge[index] + 1 >= ROUND_TRIP -> phase[index] = SETTLED
		:: else
		fi;
		if
		:: phase[index] == UNSAVED || phase[index] == SETTLED -> age[index] = 0; attemptAge[index] = 0
		:: else ->
			age[index]++;
			attemptAge[index] = (phase[index] == QUEUED -> 0 : attemptAge[index] + 1);
			assert(age[index] <= MAX_AGE)
		fi
	}
}

active proctype Network() {
	do
	:: atomic {
		if
		:: isLimited = true
		:: isLimited = false
		fi;
		if
		:: reportDelay()
		:: skip
		fi;
		select (index : 0 .. MESSAGE_COUNT - 1);
		if
		:: phase[index] == ON_HUB -> phase[index] = SETTLED
		:: skip
		fi;
		if
		:: submitSend()
		:: skip
		fi;
		releaseMessage();
		checkTimeouts();
		advanceClock()
	}
	od
}
