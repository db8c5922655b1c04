// Package harborline holds the source that a chain's module builds against. The packages for authors and users are
// app, app/apptest, executor, observer and client.
package harborline

import "embed"

// Source lets "harborline chain new" make a module that matches the very program that made it, with no checkout and
// no module proxy that has Harborline.
//
// A pattern cannot leave out the names that end in _test.go. So these take the names that differ from that ending in
// its last letter, or else in the one before, and so on. Each must match a file, and a test sees that none is missed.
//
//go:embed go.mod go.sum proto/harborline internal/explorer/static
//go:embed app/*[^t].go app/*[^s]t.go app/*[^e]st.go app/*/*[^t].go app/*/*[^_]test.go app/*/*/*[^t].go app/*/*/*[^s]t.go
//go:embed apps/*[^t].go apps/*/*[^t].go apps/*/*[^s]t.go executor/*[^t].go observer/*[^t].go
//go:embed client/*[^t].go client/*[^s]t.go client/*[^t]est.go client/*/*[^t].go
//go:embed internal/*/*[^t].go internal/*/*[^s]t.go internal/*/*[^e]st.go internal/*/*[^t]est.go
//go:embed internal/*/*/*[^t].go internal/*/*/*[^s]t.go internal/*/*/*[^e]st.go internal/*/*/*[^t]est.go
var Source embed.FS
