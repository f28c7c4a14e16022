package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// forgedPositions lists the heights and sequences of a ledger that a forgery has stated, each in the words of the
// gateway's refusal of that statement.
type forgedPositions []string

func (p *forgedPositions) addHeight(height uint64) {
	*p = append(*p, fmt.Sprintf("at height %d,", height))
}

func (p *forgedPositions) addCursor(sequence uint64) {
	*p = append(*p, fmt.Sprintf("consumed batch %d of", sequence))
}

func (p *forgedPositions) addRelease(sequence uint64) {
	*p = append(*p, fmt.Sprintf("released batch %d of", sequence))
}

// explainsRefusal reports whether refusal names one of the forged positions.
func (p *forgedPositions) explainsRefusal(refusal *ir.Error) bool {
	return slices.ContainsFunc(*p, func(position string) bool { return strings.Contains(refusal.Detail, position) })
}
