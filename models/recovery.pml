/*
 * Raft with replicas that restart on old disks, under the recovery rule of
 * package internal/ledger/recovery. Run it with models/check-recovery.sh.
 *
 * Entries are numbered in the order of their creation, and a log is a bit set of entries. There are
 * no message queues: an entry or a vote request can reach any member at any later time, or never.
 * Acknowledgements and votes stay counted when their sender restarts. Member 0 leads term 1.
 *
 * Checked: a term has at most one leader, and the leader of a term has every entry that is
 * committed in an earlier term.
 */

#define FULL_RULE 0   /* a fence, or two rounds of answers from all members */
#define NO_RULE 1     /* trust the disk */
#define QUORUM_POLL 2 /* answers from a majority of the members, not counting the asker */
#define ONE_ROUND 3   /* one round of answers from all members */
#define ANY_FENCE 4   /* a fence may be an entry that was created before the restart */
/* The full rule, or one round of answers from all members but one. After such a poll a member takes
   part in Raft, and counts as damaged until it has a fence. */
#define PARTIAL_POLL 5
#define PARTIAL_POLL_WITHOUT_FENCE 6

/* With a mode other than NO_MARKS, a disk that loses data is empty and marked, a leader may make a member set its
   disk aside, and no poll ends while a majority of the answers count as empty. */
#define NO_MARKS 0
#define COUNT_ALL_MARKS 1
#define COUNT_UNCOVERED_MARKS 2 /* a disk that was set aside counts unless the floor has its leader's term */
#define COUNT_ONLY_WIPES 3

#ifndef MARKS
#define MARKS NO_MARKS
#endif
#ifndef SET_ASIDES
#define SET_ASIDES 2
#endif
#ifndef RULE
#define RULE FULL_RULE
#endif
#ifndef MEMBERS
#define MEMBERS 3 /* 3 to 6 */
#endif
#ifndef TERMS
#define TERMS 2 /* 2 or 3 */
#endif
#ifndef ENTRIES
#define ENTRIES 2 /* 1 to 3 */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 2
#endif
#ifndef RESTARTING
#define RESTARTING MEMBERS /* only members below this index restart */
#endif
#ifndef GUIDED
#define GUIDED 0 /* 1 shortens a search for a counterexample: see CAN_ANSWER, CAN_RESTART and CAN_CAMPAIGN */
#endif

/* With UNRECOGNIZED, only that many restarts on an old disk look like restarts on the original. The other old disks are
   known to be copies until they have caught up, and a poll that has met one needs all members.
   With WITNESS_DISKS, a recovering member answers one witness query as in internal/ledger/recovery/disk_round.go, once that many
   original disks, its own included, have reported no log ahead of its own. It is checked that its log has every entry
   that was committed at the query. WITNESS_ONE_ROUND also counts a member that has restarted since the query. */

#define MAJORITY (MEMBERS / 2 + 1)
#ifndef MAX_DAMAGED
#define MAX_DAMAGED (MARKS == NO_MARKS -> (MEMBERS - 1) / 2 : MEMBERS)
#endif
#define EVERYONE ((1 << MEMBERS) - 1)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* Raft's order of logs: by the last entry's term, then by its index. */
#define RANK(set) (HAS(set, 2) -> 4 * entry_term[2] + 3 : (HAS(set, 1) -> 4 * entry_term[1] + 2 : (HAS(set, 0) -> 4 * entry_term[0] + 1 : 0)))

/* On disk. */
byte term[MEMBERS] = 1;
byte log[MEMBERS];
byte has_voted;
#if MARKS != NO_MARKS
#define WIPED 1
byte mark[MEMBERS];          /* 0, WIPED, or the term of the leader for which the disk was set aside */
short polled_marks[MEMBERS]; /* in memory: two bits per answer */
byte set_aside_count;
#define GET_MARK(m) (m == self -> mark[self] : (polled_marks[self] >> 2 * m) & 3)
#define IS_EMPTY(m) (GET_MARK(m) == WIPED || GET_MARK(m) > WIPED && (MARKS == COUNT_ALL_MARKS || \
  MARKS == COUNT_UNCOVERED_MARKS && MAX(polled_rank[self], RANK(log[self])) < 4 * GET_MARK(m)))
#define HAS_ENOUGH_DATA (IS_EMPTY(0) + IS_EMPTY(1) + IS_EMPTY(2) + IS_EMPTY(3) + IS_EMPTY(4) + IS_EMPTY(5) < MAJORITY)
#define WITH_MARKS(statement) statement
#else
#define HAS_ENOUGH_DATA true
#define WITH_MARKS(statement) skip
#endif

#ifdef UNRECOGNIZED
byte copies, copy_pollers, unrecognized_count; /* copy_pollers have an answer from a copy */
#define WITH_COPIES(statement) statement
#define HAS_ONLY_ORIGINALS (!HAS(copies | copy_pollers, self))
#else
#define WITH_COPIES(statement) skip
#define HAS_ONLY_ORIGINALS true
#endif

#ifdef WITNESS_DISKS
/* witness is the bit of the answering member. The first round is folded into the query's arrival. */
byte witness, witness_disks, witness_excluded, witness_commits, has_queried;
#define WITH_WITNESS(statement) statement
#ifdef UNRECOGNIZED
#define IS_ORIGINAL(m) (!HAS(copies, m))
#else
#define IS_ORIGINAL(m) true
#endif
#else
#define WITH_WITNESS(statement) skip
#endif

/* In memory. */
byte leaders = 1, recovering, needs_fence;
byte votes[MEMBERS];  /* not empty on a candidate */
byte floor[MEMBERS];  /* a rank */
byte fences[MEMBERS]; /* the entries that were created during this recovery */
byte answered[MEMBERS], polled_term[MEMBERS], polled_rank[MEMBERS];

/* History. */
byte entry_count, entry_term[3], entry_log[3], entry_leader[3], acknowledgements[3];
byte commit_points; /* entries that a majority acknowledged to their leader */
byte elected_terms = 2, elected_log[TERMS + 1];
byte damaged, restart_count, campaign_count;

hidden byte k, t;

inline check_leader_completeness() {
  for (k : 0 .. ENTRIES - 1) {
    for (t : 2 .. TERMS) {
      assert(!(HAS(commit_points, k) && HAS(elected_terms, t) && t > entry_term[k]) || (elected_log[t] & entry_log[k]) == entry_log[k])
    }
  }
  skip
}

inline step_down() {
  for (k : 0 .. ENTRIES - 1) {
    acknowledgements[k] = (entry_leader[k] == self -> 0 : acknowledgements[k])
  }
  leaders = leaders & ~BIT(self);
  votes[self] = 0
}

inline enter_term(new_term) {
  if
  :: new_term > term[self] -> step_down(); term[self] = new_term; has_voted = has_voted & ~BIT(self)
  :: else
  fi
}

/* A member counts as damaged until its log has reached its floor. */
inline update_damage() {
  damaged = (RANK(log[self]) >= floor[self] && !HAS(needs_fence, self) -> damaged & ~BIT(self) : damaged);
  WITH_COPIES(copies = copies & damaged);
  WITH_MARKS(mark[self] = (HAS(damaged, self) -> mark[self] : 0))
}

inline reset_poll() {
  answered[self] = 0; polled_term[self] = 0; polled_rank[self] = 0; WITH_MARKS(polled_marks[self] = 0);
  WITH_COPIES(copy_pollers = copy_pollers & ~BIT(self))
}

#define END_WITNESS_ROUND witness = 0; witness_disks = 0; witness_excluded = 0; witness_commits = 0
#define END_OWN_WITNESS_ROUND WITH_WITNESS(if :: HAS(witness, self) -> END_WITNESS_ROUND :: else fi)

inline join(new_term, new_floor) {
  END_OWN_WITNESS_ROUND;
  enter_term(new_term);
  floor[self] = new_floor;
  has_voted = has_voted | BIT(self);
  recovering = recovering & ~BIT(self);
  fences[self] = (HAS(needs_fence, self) -> fences[self] : 0);
  reset_poll();
  update_damage()
}

inline restart() {
  restart_count++;
  END_OWN_WITNESS_ROUND;
#ifndef WITNESS_ONE_ROUND
  WITH_WITNESS(witness_excluded = (witness != 0 -> witness_excluded | BIT(self) : 0));
#endif
  step_down();
  floor[self] = 0; fences[self] = 0; needs_fence = needs_fence & ~BIT(self);
  reset_poll();
  /* The first round only records incarnations, so it is folded into the first answer of the second.
     A member that restarts between its two answers makes the poll start again. */
  for (k : 0 .. MEMBERS - 1) {
    if
    :: RULE == FULL_RULE && !HAS(answered[k], self) -> answered[k] = 0; polled_term[k] = 0; polled_rank[k] = 0;
      WITH_MARKS(polled_marks[k] = 0)
    :: else
    fi
  }
  recovering = (RULE == NO_RULE -> 0 : recovering | BIT(self))
}

#define IS_ACTIVE (!HAS(recovering, self))
#define CAN_RESTART (restart_count < RESTARTS && self < RESTARTING && (!GUIDED || self > 0))
#define CAN_CAMPAIGN (campaign_count < CAMPAIGNS && (!GUIDED || self == MEMBERS - 1))
/* In a guided search member 0 is silent, and the others answer in the order of their indices. */
#define CAN_ANSWER(m) (!GUIDED || m > 0 && ((answered[self] | BIT(self) | 1) & (BIT(m) - 1)) == BIT(m) - 1)
#define CAN_LOSE_DATA (CAN_RESTART && COUNT(damaged | BIT(self)) <= MAX_DAMAGED)

#ifdef UNRECOGNIZED
#define CAN_BE_UNRECOGNIZED (unrecognized_count < UNRECOGNIZED)
#else
#define CAN_BE_UNRECOGNIZED true
#endif
#define COUNT_UNRECOGNIZED WITH_COPIES(unrecognized_count++; copies = copies & ~BIT(self))
#define RESTART_ON_INITIAL_DISK restart(); damaged = damaged | BIT(self); \
  term[self] = 1; log[self] = 0; has_voted = has_voted & ~BIT(self); WITH_MARKS(mark[self] = WIPED)

#define ACCEPT_ENTRY(e) d_step { \
  e < entry_count && IS_ACTIVE && term[self] <= entry_term[e] && entry_leader[e] != self -> \
  enter_term(entry_term[e]); \
  votes[self] = 0; \
  log[self] = (HAS(log[self], e) -> log[self] : entry_log[e]); \
  update_damage(); \
  acknowledgements[e] = (acknowledgements[e] != 0 -> acknowledgements[e] | BIT(self) : 0); \
  if \
  :: COUNT(acknowledgements[e]) >= MAJORITY -> commit_points = commit_points | BIT(e); acknowledgements[e] = 0; check_leader_completeness() \
  :: else \
  fi }

#define GRANT_VOTE(c) d_step { \
  c < MEMBERS && c != self && IS_ACTIVE && votes[c % MEMBERS] != 0 && \
  (term[c % MEMBERS] > term[self] || term[c % MEMBERS] == term[self] && !HAS(has_voted, self)) && \
  RANK(log[c % MEMBERS]) >= MAX(RANK(log[self]), floor[self]) -> \
  enter_term(term[c % MEMBERS]); \
  has_voted = has_voted | BIT(self); \
  votes[c % MEMBERS] = votes[c % MEMBERS] | BIT(self) }

#define RECEIVE_ANSWER(m) d_step { \
  m < MEMBERS && m != self && !IS_ACTIVE && !HAS(answered[self], m) && CAN_ANSWER(m) -> \
  answered[self] = answered[self] | BIT(m); \
  polled_term[self] = MAX(polled_term[self], term[m % MEMBERS]); \
  polled_rank[self] = MAX(polled_rank[self], RANK(log[m % MEMBERS])); \
  WITH_COPIES(copy_pollers = copy_pollers | HAS(copies, m) << self); \
  WITH_MARKS(polled_marks[self] = polled_marks[self] | mark[m % MEMBERS] << 2 * m); \
  if \
  :: RULE == QUORUM_POLL && COUNT(answered[self]) >= MAJORITY || \
     (answered[self] | BIT(self)) == EVERYONE && HAS_ENOUGH_DATA -> \
    polled_rank[self] = MAX(polled_rank[self], RANK(log[self])); \
    join(polled_term[self], polled_rank[self]) \
  :: else \
  fi }

#define RECEIVE_FENCE(e) d_step { \
  HAS(commit_points, e) && \
  ((RULE == FULL_RULE || RULE == PARTIAL_POLL) && HAS(fences[self], e) || RULE == ANY_FENCE && !IS_ACTIVE) -> \
  if \
  :: IS_ACTIVE -> \
    needs_fence = needs_fence & ~BIT(self); fences[self] = 0; \
    floor[self] = MAX(floor[self], RANK(BIT(e))); update_damage() \
  :: else -> join(entry_term[e], RANK(BIT(e))) \
  fi }

#define REPORT_DISK(m) d_step { \
  m < MEMBERS && HAS(witness, self) && !HAS(witness_disks | witness_excluded, m) && IS_ORIGINAL(m) && \
  RANK(log[m % MEMBERS]) <= RANK(log[self]) -> \
  witness_disks = witness_disks | BIT(m); \
  if \
  :: COUNT(witness_disks) >= WITNESS_DISKS -> \
    for (k : 0 .. ENTRIES - 1) { assert(!HAS(witness_commits, k) || (log[self] & entry_log[k]) == entry_log[k]) } \
    END_WITNESS_ROUND \
  :: else \
  fi }

/* A member that has accepted no entry of a leader may drop any log for it, even one with committed entries. */
#define SET_ASIDE(e) d_step { \
  e < entry_count && IS_ACTIVE && set_aside_count < SET_ASIDES && entry_leader[e] != self && \
  entry_term[e] >= MAX(term[self], 2) && RANK(log[self]) < 4 * entry_term[e] -> \
  set_aside_count++; log[self] = 0; votes[self] = 0; damaged = damaged | BIT(self); \
  mark[self] = (mark[self] == WIPED -> WIPED : entry_term[e]); \
  floor[self] = MAX(floor[self], 4 * entry_term[e]); \
  join(entry_term[e], floor[self]) }

active [MEMBERS] proctype member() {
  byte self = _pid;
end:
  do
  :: d_step { /* create an entry */
       HAS(leaders, self) && entry_count < ENTRIES ->
       log[self] = log[self] | BIT(entry_count);
       entry_term[entry_count] = term[self]; entry_log[entry_count] = log[self];
       entry_leader[entry_count] = self; acknowledgements[entry_count] = BIT(self);
       for (k : 0 .. MEMBERS - 1) { fences[k] = (HAS(recovering | needs_fence, k) -> fences[k] | BIT(entry_count) : 0) }
       entry_count++
     }
  :: d_step { /* campaign */
       IS_ACTIVE && CAN_CAMPAIGN && term[self] < TERMS && RANK(log[self]) >= floor[self] ->
       campaign_count++; step_down(); term[self]++; has_voted = has_voted | BIT(self); votes[self] = BIT(self)
     }
  :: d_step { /* win */
       COUNT(votes[self]) >= MAJORITY ->
       assert(!HAS(elected_terms, term[self]));
       elected_terms = elected_terms | BIT(term[self]); elected_log[term[self]] = log[self];
       votes[self] = 0; leaders = leaders | BIT(self);
       check_leader_completeness()
     }
  :: d_step { /* end a poll without one member */
       RULE >= PARTIAL_POLL && !IS_ACTIVE && COUNT(answered[self]) == MEMBERS - 2 && HAS_ONLY_ORIGINALS ->
       needs_fence = (RULE == PARTIAL_POLL -> needs_fence | BIT(self) : 0);
       polled_rank[self] = MAX(polled_rank[self], RANK(log[self]));
       join(polled_term[self], polled_rank[self])
     }
  :: d_step { /* restart on the same disk */
       CAN_RESTART -> restart()
     }
  :: d_step { /* restart on the disk of the initial state */
       CAN_LOSE_DATA && CAN_BE_UNRECOGNIZED -> RESTART_ON_INITIAL_DISK; COUNT_UNRECOGNIZED
     }
#ifdef UNRECOGNIZED
  :: d_step { /* restart on a recognized copy of that disk */
       CAN_LOSE_DATA -> RESTART_ON_INITIAL_DISK; copies = copies | BIT(self)
     }
#endif
  :: d_step { /* restart on a disk that lacks the entries after the first */
       MARKS == NO_MARKS && CAN_LOSE_DATA && CAN_BE_UNRECOGNIZED && log[self] > 1 ->
       restart(); damaged = damaged | BIT(self); log[self] = log[self] & 1; COUNT_UNRECOGNIZED
     }
#if MARKS != NO_MARKS
  :: SET_ASIDE(0) :: SET_ASIDE(1) :: SET_ASIDE(2)
#endif
#ifdef WITNESS_DISKS
  :: d_step { /* get a witness query */
       !IS_ACTIVE && !has_queried && commit_points != 0 && IS_ORIGINAL(self) ->
       has_queried = 1; witness = BIT(self); witness_disks = BIT(self); witness_commits = commit_points
     }
  :: REPORT_DISK(0) :: REPORT_DISK(1) :: REPORT_DISK(2) :: REPORT_DISK(3) :: REPORT_DISK(4) :: REPORT_DISK(5)
#endif
  :: ACCEPT_ENTRY(0) :: ACCEPT_ENTRY(1) :: ACCEPT_ENTRY(2)
  :: RECEIVE_FENCE(0) :: RECEIVE_FENCE(1) :: RECEIVE_FENCE(2)
  :: GRANT_VOTE(0) :: GRANT_VOTE(1) :: GRANT_VOTE(2) :: GRANT_VOTE(3) :: GRANT_VOTE(4) :: GRANT_VOTE(5)
  :: RECEIVE_ANSWER(0) :: RECEIVE_ANSWER(1) :: RECEIVE_ANSWER(2)
  :: RECEIVE_ANSWER(3) :: RECEIVE_ANSWER(4) :: RECEIVE_ANSWER(5)
  od
}
