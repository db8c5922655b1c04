// Command pool is the executor of a constant-product pool between the value of two chains.
//
// Every swap reads and writes one key, the reserves, so the chain is to be registered as contended: its leg then
// decides, and holds nothing. Messages are fixed when a bundle is signed, but a price is not. So a swap sends on
// exactly the amount that it names, and what it gained beyond that stays here as the trader's credit.
package main

import "harborline.example/harborline/executor"

func main() { executor.Main(newPool()) }
