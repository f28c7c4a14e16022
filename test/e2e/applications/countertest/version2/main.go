// Command version2 is hopgate with version 2 of the counter application.
package main

import (
	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

func main() { hopgate.Main(countertest.Version2{}) }
