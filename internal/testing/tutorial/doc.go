// Package tutorial is only tests: as a reader would, they follow docs/start/tutorial.md, once for each way to install, then
// the examples of docs/reference/api.md, docs/build/client.md and the pool, and docs/operate/operating.md.
//
// A block fenced as sh is run. "sh background" keeps running once it says that it is ready; with a name after it, a
// later "sh stop NAME" begins with a Ctrl-C there. "sh archive" and "sh clone" belong to one way each. "sh grpcurl"
// needs that program. A text block is part of the last command's output, with … for anything. Any other block is
// the file that the line before it names.
package tutorial
