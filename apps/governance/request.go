package governance

import (
	"encoding/json"
	"fmt"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/internal/methodinput"
	"github.com/fallowmere/hopgate/internal/jsontree"
)

// methodKeys has the calls and the queries. A method that runs only on the home ledger checks "home".
var methodKeys = map[string]methodinput.Keys{
	"propose":    {Allowed: []string{"home", "title", "actions", "threshold", "voting_period_ms", "timeout_ms"}},
	"vote":       {Allowed: []string{"home", "proposal", "support", "timeout_ms"}},
	"set_weight": {Allowed: []string{"home", "account", "weight"}, Required: []string{"weight"}},
	"resume":     {Allowed: []string{"home", "proposal", "timeout_ms"}},
	"proposal":   {Allowed: []string{"home", "proposal"}},
	"parameter":  {Allowed: []string{"home", "key"}},
	"executed":   {Allowed: []string{"home", "proposal"}},
}

// MarshalJSON omits the fields that are zero, except the weight of set_weight.
func (r Request) MarshalJSON() ([]byte, error) {
	type fields Request
	if r.Method != "set_weight" {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Weight uint64 `json:"weight"`
	}{fields(r), r.Weight})
}

func (a Application) decodeRequest(encoded []byte) (Request, error) {
	if a.getNumber() < 3 {
		request, err := app.DecodeJSON[Request](encoded)
		if request.Method == "vote" {
			request.TimeoutMS = 0
		}
		return request, err
	}
	request, err := methodinput.Decode[Request](encoded, methodKeys)
	if err == nil && len(request.Actions) > 0 {
		err = checkActionValues(encoded)
	}
	return request, err
}

// checkActionValues refuses a request with an action that omits its value, which would clear the parameter.
func checkActionValues(encoded []byte) error {
	var request struct{ Actions []struct{ Value *string } }
	err := json.Unmarshal(jsontree.TrimByteOrderMark(encoded), &request)
	for index, action := range request.Actions {
		if action.Value == nil {
			return fmt.Errorf(`action %d needs the key "value"`, index+1)
		}
	}
	return err
}
