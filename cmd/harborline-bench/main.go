// Command harborline-bench runs a workload on a network, does its faults, and checks every promise.
package main

import "harborline.example/harborline/internal/testing/bench/command"

func main() { command.Main(nil) }
