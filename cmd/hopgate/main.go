// Command hopgate runs, uses and checks a Hopgate network.
package main

import (
	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/lending"
)

func main() { hopgate.Main(lending.Application{}, governance.Application{}) }
