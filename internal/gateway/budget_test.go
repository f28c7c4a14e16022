package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestOperationsPastResponseBudgetDoNotRun(t *testing.T) {
	f := newFixture(t)
	f.alpha.Execute(&ir.Call{Application: "script", Input: []byte("set:" + strings.Repeat("k", ir.MaxCallOutputSize-len("=1;")))})
	operations := make([]ir.Operation, ir.MaxOperations)
	for index := range operations {
		operations[index] = &ir.Call{Application: "script", Input: fmt.Appendf(nil, "set:run/%04d list:k", index)}
	}
	results := f.alpha.Execute(operations...)

	const runCount = ir.ResponseBudget/ir.MaxCallOutputSize + 1
	var expectedKeys strings.Builder
	for index, result := range results[:runCount] {
		expectEqual(t, "the output size", len(result.Output), ir.MaxCallOutputSize)
		fmt.Fprintf(&expectedKeys, "run/%04d=1;", index)
	}
	for _, result := range results[runCount:] {
		expectCode(t, result.Err, ir.CodeTooLarge)
	}
	f.expectKeys(alpha, "run/", expectedKeys.String())
	if size := len((&ir.Response{Results: results}).Encode()); size > ir.ResponseBudget*5/4 {
		t.Fatalf("the response has %d bytes, expected at most %d", size, ir.ResponseBudget*5/4)
	}
	expectCode(t, f.alpha.Execute(operations[runCount])[0].Err, "")
}
