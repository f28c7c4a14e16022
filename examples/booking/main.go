// Command booking is the hopgate command with the booking application.
package main

import "github.com/fallowmere/hopgate"

func main() { hopgate.Main(Application{}) }
