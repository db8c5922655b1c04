// Package store has only tables.
package store

import "harborline.example/harborline/app"

// Escrow has the name of one of the bank's tables.
var Escrow = app.NewCounters[uint64]("escrow")
