// Command helped is bazaar with its table in another package.
package main

import (
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/executor"
	_ "harborline.example/harborline/executor/testdata/helped/store"
)

func main() { executor.Main(bank.New("helped", 1, bank.Extension{})) }
