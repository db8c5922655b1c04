// Command perps is the bundled exchange as a chain's program, so that a running network can gain one whose unit is an asset.
// docs/build/assets.md has the commands.
package main

import (
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/observer"
)

func main() { observer.Main(exchange.New()) }
