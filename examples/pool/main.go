// Command pool is the executor of a constant-product pool between the value of two chains.
//
// Every swap reads and writes one key, the reserves, so the chain is to be registered as contended: its leg then
// decides, and holds nothing. A swap sets an open amount to what it gains, so all of that goes on to the trader.
package main

import "harborline.example/harborline/observer"

func main() { observer.Main(newPool()) }
