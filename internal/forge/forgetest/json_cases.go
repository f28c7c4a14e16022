package forgetest

import (
	"encoding/json"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
)

type jsonObject = map[string]any

// listJSONCases returns edits of the JSON form of a valid proof with one hop.
func listJSONCases(n *Network) (cases []Case) {
	text, err := proofjson.Encode(n.Registry, n.proveExecution(1))
	n.Check(err)
	for _, test := range []struct {
		rule, name string
		code       ir.Code
		hop        int
		edit       func(proof, hop jsonObject)
	}{
		{"J1", "unknown_key", ir.CodeMalformed, 0, func(proof, _ jsonObject) { proof["note"] = "refunded" }},
		{"J2", "other_network", ir.CodeWrongEndpoint, 0, func(proof, _ jsonObject) { proof["network"] = ir.Hash{1} }},
		{"J3", "invalid_excerpt", ir.CodeInvalidRevision, 0, func(proof, _ jsonObject) {
			// Only a valid excerpt could define this ledger.
			proof["revisions"], proof["message"].(jsonObject)["destination"] = [][]byte{make([]byte, 64)}, "f"
		}},
		{"J4", "unknown_ledger_name", ir.CodeWrongEndpoint, 1, func(_, hop jsonObject) {
			hop["checkpoint"].(jsonObject)["ledger"] = "other"
		}},
		{"J5", "surplus_link", ir.CodeIncompleteChain, 2, func(proof, _ jsonObject) {
			proof["attempt"].(jsonObject)["path"] = []int{2, 4}
		}},
		{"J6", "link_off_the_path", ir.CodeBrokenChain, 1, func(_, hop jsonObject) { hop["link"] = unknownLink }},
		{"J7", "unknown_link", ir.CodeUnknownLink, 1, func(proof, hop jsonObject) {
			hop["link"], proof["attempt"].(jsonObject)["path"] = unknownLink, []ir.LinkID{unknownLink}
		}},
		{"J8", "wrong_protocol", ir.CodeBrokenChain, 1, func(_, hop jsonObject) { hop["protocol"] = "light_client" }},
		{"J8", "wrong_status", ir.CodeBrokenChain, 0, func(proof, _ jsonObject) {
			proof["outcome"].(jsonObject)["status"] = "failed"
		}},
	} {
		var proof jsonObject
		n.Check(json.Unmarshal(text, &proof))
		test.edit(proof, proof["hops"].([]any)[0].(jsonObject))
		cases = append(cases, Case{
			Rule: test.rule, Name: "json_" + test.name, Code: test.code, Hop: test.hop, Input: n.encodeJSON(proof),
		})
	}
	return cases
}
