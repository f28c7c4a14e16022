/*
 * One optimistic link with two sublinks. Each of the sender's checkpoints has a batch on one sublink
 * or on both. A relayer submits any batch that was ever sent, in any order and any number of times.
 * The receiver forwards the packets into an outbox that may be full for good, as when its next ledger
 * is full too. It may pace sublink 0 by making it wait for tokens.
 *
 * Unsafe variants, which check-outcome.sh runs too:
 *   -DUNSIGNED_SUBLINK  the signed leaf does not name the sublink, so a relayer chooses it;
 *   -DNO_OVERLAP        a delivery ends all claims of lower heights;
 *   -DSHARED_HEIGHT     a light client keeps one height for all sublinks;
 *   -DCURSOR_WAITS      a cursor waits for space in the next outbox;
 *   -DNO_GUARANTEE      a receiver that has lag gives a backlog no tokens.
 */
#define HEIGHT_COUNT 3
#define AT(sublink, sequence) ((sublink) * HEIGHT_COUNT + (sequence) - 1)

/* The sender has the batches above released[s], up to sent[s]. */
byte sealedHeight, sent[2], released[2];
byte height[2 * HEIGHT_COUNT], openHeight[2 * HEIGHT_COUNT];

byte cursor[2], lastHeight[2], passedHeight;
bool isClaimed[HEIGHT_COUNT + 1], isForwarded[2 * HEIGHT_COUNT];
bool isDuplicate, isFrozen, isFull, hasLag, hasToken;

inline appendBatch(own, other, hasSibling) {
	height[AT(own, sent[own] + 1)] = sealedHeight;
	openHeight[AT(own, sent[own] + 1)] =
		(released[other] < sent[other] -> height[AT(other, released[other] + 1)] : (hasSibling -> sealedHeight : 0));
	sent[own]++
}

active proctype Sender() {
end:	do
	:: atomic {
		sealedHeight < HEIGHT_COUNT ->
		sealedHeight++;
		if
		:: appendBatch(0, 1, false)
		:: appendBatch(1, 0, false)
		:: appendBatch(0, 1, true); appendBatch(1, 0, true)
		fi;
		isClaimed[sealedHeight] = true
	}
	:: atomic { released[0] < cursor[0] -> released[0] = cursor[0] }
	:: atomic { released[1] < cursor[1] -> released[1] = cursor[1] }
	:: atomic { !isFull -> isFull = true }
	:: atomic { !hasLag -> hasLag = true }
	od
}

#ifdef CURSOR_WAITS
#define HAS_SPACE (!isFull)
#else
#define HAS_SPACE true
#endif

/* The receiver takes the batch (origin, sequence) as one of sublink. */
#define ACCEPTS(sublink, origin, sequence) (sequence <= sent[origin] && sequence == cursor[sublink] + 1 && \
	isClaimed[height[AT(origin, sequence)]] && height[AT(origin, sequence)] > passedHeight && \
	(sublink == 1 || hasToken) && HAS_SPACE)

inline consume(sublink, batch) {
	cursor[sublink]++;
	hasToken = hasToken && sublink == 1;
#ifdef SHARED_HEIGHT
	isFrozen = isFrozen || height[batch] < lastHeight[1 - sublink];
#endif
	isFrozen = isFrozen || height[batch] < lastHeight[sublink];
	lastHeight[sublink] = height[batch];
#ifdef NO_OVERLAP
	reached = height[batch];
#else
	reached = (openHeight[batch] == 0 -> height[batch] : openHeight[batch] - 1);
#endif
	passedHeight = (reached > passedHeight -> reached : passedHeight);
	reached = 0;
	/* A packet without space is consumed, and left to its source's retry. */
	isDuplicate = isDuplicate || !isFull && isForwarded[batch];
	isForwarded[batch] = isForwarded[batch] || !isFull
}

#define SUBMIT(sublink, origin, sequence) \
	:: d_step { ACCEPTS(sublink, origin, sequence) -> consume(sublink, AT(origin, sequence)) }

proctype Receiver(byte own) {
	byte reached;
end:	do
	SUBMIT(own, own, 1) SUBMIT(own, own, 2) SUBMIT(own, own, 3)
#ifdef UNSIGNED_SUBLINK
	SUBMIT(own, (1 - own), 1) SUBMIT(own, (1 - own), 2) SUBMIT(own, (1 - own), 3)
#endif
	od
}

init {
	run Receiver(0);
	run Receiver(1);
end:	do
#ifdef NO_GUARANTEE
	:: atomic { !hasToken && !hasLag -> hasToken = true }
#else
	:: atomic { !hasToken -> hasToken = true }
#endif
	od
}

ltl safety { [] (!isDuplicate && !isFrozen) }
ltl liveness { <> (sealedHeight == HEIGHT_COUNT && released[0] == sent[0] && released[1] == sent[1]) }
