// Package harborline holds the source that a chain's module builds against. The packages for authors and users are
// app, app/apptest, executor and client.
package harborline

import "embed"

// Source lets "harborline chain new" make a module that matches the very program that made it, with no checkout and
// no module proxy that has Harborline.
//
//go:embed go.mod go.sum app apps client executor internal proto/harborline
var Source embed.FS
