/* A move of the registry's sequencer (internal/rollout/move.go).

   Ledger 0 is the old sequencer. It commits two more revisions, which relayers may bring to any ledger at any time.
   Two commands run from two directories, and each may stop at any step. The first moves the sequencer. The second
   does so too, or restores the sequencer and ledger 1, and so has another coordinator and a higher term. Each knows
   any prefix of the old sequencer's revisions.

   A log is a number with one decimal digit per revision: 1 and 2 are those of the old sequencer, 3 and 4 the moves. */

#define LEDGER_COUNT 4
#define OLD_LOG 12
#define is_prefix(short_log, long_log) \
	(short_log == 0 || short_log == long_log || short_log == long_log / 10 || short_log == long_log / 100 || \
	 short_log == long_log / 1000)
#define get_term(value) (value % 10 < 3 -> 0 : move_terms[value % 10 - 3])

short logs[LEDGER_COUNT];
byte fence_terms[LEDGER_COUNT];
byte move_terms[2];
/* is_restored says that the operator has declared ledger 1 lost, so that its log may differ. */
bool is_restored;

inline check_no_fork() {
	assert(is_prefix(logs[2], logs[3]) || is_prefix(logs[3], logs[2]));
	assert(is_restored || is_prefix(logs[1], logs[2]) || is_prefix(logs[2], logs[1]));
	assert(is_restored || is_prefix(logs[1], logs[3]) || is_prefix(logs[3], logs[1]))
}

/* A relayer offers ledger target the next revision of the log source. */
inline relay_revision(source, target) {
	d_step {
		candidate = source;
		do
		:: candidate / 10 > logs[target] -> candidate = candidate / 10
		:: else -> break
		od;
		if
		:: candidate > 0 && candidate / 10 == logs[target] && get_term(candidate) >= fence_terms[target] ->
			logs[target] = candidate
		:: else
		fi;
		candidate = 0;
		check_no_fork()
	}
}

active proctype relay_revisions() {
	short candidate;
end:	do
	:: relay_revision(OLD_LOG, 1)
	:: relay_revision(OLD_LOG, 2)
	:: relay_revision(OLD_LOG, 3)
	:: relay_revision(logs[1], 2)
	:: relay_revision(logs[1], 3)
	:: relay_revision(logs[2], 1)
	:: relay_revision(logs[2], 3)
	:: relay_revision(logs[3], 1)
	:: relay_revision(logs[3], 2)
	od
}

/* The command ends if ledger target refuses the fence or the revisions of carried. */
inline submit_fence(target, carried) {
	atomic {
		if
		:: term >= fence_terms[target] && term >= get_term(logs[target]) && is_prefix(logs[target], carried) ->
			logs[target] = carried
		:: term >= fence_terms[target] && term >= get_term(logs[target]) && is_prefix(carried, logs[target])
		:: else -> goto finished
		fi;
		fence_terms[target] = term;
		check_no_fork()
	}
}

proctype move_sequencer(byte command; byte first_voter; byte coordinator) {
	byte index, term = first_voter;
	short newest;
	if
	:: newest = 0
	:: newest = 1
	:: newest = OLD_LOG
	fi;
#ifndef NO_FENCE
	for (index : first_voter .. LEDGER_COUNT - 1) {
#ifdef EARLY_REVISIONS
		submit_fence(index, newest)
#else
		submit_fence(index, 0)
#endif
	}
#endif
	for (index : first_voter .. LEDGER_COUNT - 1) {
		atomic {
			if
			:: get_term(logs[index]) >= term -> goto finished
			:: get_term(logs[index]) < term && is_prefix(newest, logs[index]) -> newest = logs[index]
			:: get_term(logs[index]) < term && is_prefix(logs[index], newest)
			:: else -> goto finished
			fi
		}
	}
	submit_fence(coordinator, newest);
	for (index : first_voter .. LEDGER_COUNT - 1) {
		submit_fence(index, newest)
	}
	newest = newest * 10 + 3 + command;
	submit_fence(coordinator, newest);
finished:
	atomic { index = 0; newest = 0 }
}

init {
	atomic {
		move_terms[0] = 1;
		run move_sequencer(0, 1, 1);
		if
#ifdef TWO_COORDINATORS
		:: move_terms[1] = 1; run move_sequencer(1, 1, 2)
#else
		:: move_terms[1] = 1; run move_sequencer(1, 1, 1)
#endif
		:: move_terms[1] = 2; is_restored = true; run move_sequencer(1, 2, 2)
		fi
	}
}
