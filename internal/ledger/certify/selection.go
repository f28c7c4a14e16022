package certify

import (
	"math/bits"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// Normally only a majority signs, which saves CPU. If one of them is late, all members are asked. Their answers do not
// show who is fastest, because the others first apply the blocks that they have put off. So one more signer than
// necessary then signs unasked for a trial, after which the one that was needed least is dropped.
const trialCertificateCount = 16

// selection chooses the peers that sign without a timeout.
type selection struct {
	// preferredSigners is their bitmap.
	preferredSigners uint32
	hedgeDelay       timeutil.HedgeDelay
	// needsSpare makes the sender of the next signature a preferred signer, unless it is one.
	needsSpare bool
	// The trial ends after remainingCount certificates. usedCounts has, by member index, those that had its signature.
	remainingCount int
	usedCounts     [ir.MaxSigners]int
}

func (s *selection) getSignerTimeout() time.Duration { return s.hedgeDelay.Get() }

// recordLateSignature takes a signature that was too late for its certificate.
func (s *selection) recordLateSignature(index int) {
	if s.needsSpare && s.preferredSigners&(1<<index) == 0 {
		s.preferredSigners, s.needsSpare = s.preferredSigners|1<<index, false
	}
}

// recordCertificate takes the bitmap of the peers whose signatures completed a certificate after duration.
func (s *selection) recordCertificate(signers uint32, duration time.Duration, hasAskedAll bool) {
	s.hedgeDelay.AddSample(duration)
	if hasAskedAll {
		*s = selection{preferredSigners: signers, hedgeDelay: s.hedgeDelay, needsSpare: true, remainingCount: trialCertificateCount}
		return
	}
	if s.remainingCount == 0 {
		return
	}
	for index := range s.usedCounts {
		s.usedCounts[index] += int(signers >> index & 1)
	}
	if s.remainingCount--; s.remainingCount == 0 {
		s.endTrial(bits.OnesCount32(signers))
	}
}

func (s *selection) endTrial(neededCount int) {
	for s.needsSpare = false; bits.OnesCount32(s.preferredSigners) > neededCount; {
		slowest := bits.TrailingZeros32(s.preferredSigners)
		for index, count := range s.usedCounts {
			if s.preferredSigners&(1<<index) != 0 && count < s.usedCounts[slowest] {
				slowest = index
			}
		}
		s.preferredSigners &^= 1 << slowest
	}
}
