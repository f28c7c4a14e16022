// Command version1 is hopgate with version 1 of the counter application.
package main

import (
	"github.com/fallowmere/hopgate"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

func main() { hopgate.Main(countertest.Version1{}) }
