// Command harborline-evm-bench is harborline-bench with EVM chains. That command builds and runs it for a workload that has any.
package main

import (
	"harborline.example/harborline/evm/bench"
	"harborline.example/harborline/internal/testing/bench/command"
)

func main() { command.Main(bench.New) }
