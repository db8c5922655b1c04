// Command lend is the executor of a small lending market, which lends one chain's value against another's.
//
// Its bundles also go through a pool, whose leg decides. So its own legs run before the pool has set their amount, and
// hold their keys meanwhile. They only add to and take from counters, and read one price that only loans change, so any
// number of one kind can be open at once.
package main

import "harborline.example/harborline/observer"

func main() { observer.Main(newMarket()) }
