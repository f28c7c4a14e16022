package lending

import (
	"encoding/json"
	"maps"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/internal/methodinput"
)

// methodKeys has the calls and the queries.
var methodKeys = map[string]methodinput.Keys{
	"mint":      {Allowed: []string{"account", "amount"}},
	"fund":      {Allowed: []string{"amount"}},
	"set_price": {Allowed: []string{"ledger", "price"}, Required: []string{"price"}},
	"borrow":    {Allowed: []string{"ledger", "collateral", "amount", "timeout_ms"}},
	"repay":     {Allowed: []string{"loan", "timeout_ms"}},
	"liquidate": {Allowed: []string{"loan", "timeout_ms"}},
	"release":   {Allowed: []string{"loan", "timeout_ms"}},
	"balance":   {Allowed: []string{"account"}},
	"position":  {Allowed: []string{"loan"}},
	"loan":      {Allowed: []string{"loan"}},
	"totals":    {},
}

// methodKeysV3 adds the methods of version 3.
var methodKeysV3 = func() map[string]methodinput.Keys {
	keys := maps.Clone(methodKeys)
	keys["refund"] = methodinput.Keys{Allowed: []string{"loan"}}
	keys["keep"] = keys["refund"]
	return keys
}()

// MarshalJSON omits the fields that are zero, except the price of set_price.
func (r Request) MarshalJSON() ([]byte, error) {
	type fields Request
	if r.Method != "set_price" {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Price uint64 `json:"price"`
	}{fields(r), r.Price})
}

func (a Application) decodeRequest(encoded []byte) (Request, error) {
	if a.isVersion1() {
		request, err := app.DecodeJSON[Request](encoded)
		if request.Method != "borrow" {
			request.TimeoutMS = 0
		}
		return request, err
	}
	if a.hasDisputes() {
		return methodinput.Decode[Request](encoded, methodKeysV3)
	}
	return methodinput.Decode[Request](encoded, methodKeys)
}
