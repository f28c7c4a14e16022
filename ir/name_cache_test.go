package ir

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
)

func TestCachedNamesAreEqualCopiesAndInvalidOnesAlwaysFail(t *testing.T) {
	for index := range 4 * len(recentNames) {
		expected := fmt.Sprint("name-", index)
		for range 2 {
			encoded := wire.AppendBytes(nil, expected)
			name := ReadName(wire.NewReader(encoded))
			if clear(encoded); name != expected {
				t.Fatalf("the name is %q, expected %q", name, expected)
			}
			reader := wire.NewReader(wire.AppendBytes(nil, expected+"\xff"))
			if ReadName(reader); reader.Err() == nil {
				t.Fatalf("%q is accepted", expected+"\xff")
			}
		}
	}
}
