package archive

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// getSegmentMarkerPath names an empty file that exists once the directory of incarnation has had a segment. It is
// outside that directory, so that it remains after the directory's loss.
func getSegmentMarkerPath(root string, ledger ir.LedgerID, incarnation ir.Incarnation) string {
	return filepath.Join(root, "markers", fmt.Sprintf("%d-%d", ledger, incarnation))
}

func hasSegmentMarker(root string, ledger ir.LedgerID, incarnation ir.Incarnation) bool {
	_, err := os.Stat(getSegmentMarkerPath(root, ledger, incarnation))
	return err == nil
}

// saveSegmentMarkers includes the earlier incarnations, because earlier releases wrote no markers.
func (c *copier) saveSegmentMarkers() error {
	root := string(c.archive.directory)
	for incarnation := range c.incarnation + 1 {
		if hasSegmentMarker(root, c.ledger.ID, incarnation) {
			continue
		}
		// A lookup reports an unreadable directory.
		if segments, _ := listSegments(c.getDirectory(incarnation)); len(segments) > 0 {
			if err := atomicfile.Write(getSegmentMarkerPath(root, c.ledger.ID, incarnation), nil, fileMode); err != nil {
				return err
			}
		}
	}
	return nil
}
