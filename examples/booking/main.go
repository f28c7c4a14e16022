// Command booking is the hopgate command with the booking application.
package main

import (
	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/lending"
)

func main() { hopgate.Main(Application{}, lending.Application{}, governance.Application{}) }
