// Command bazaar has a table with the name of one of its bank's.
package main

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/executor"
)

var _ = app.NewCounters[uint64]("escrow")

func main() { executor.Main(bank.New("bazaar", 1, bank.Extension{})) }
