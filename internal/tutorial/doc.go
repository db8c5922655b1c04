// Package tutorial is only a test: it follows docs/tutorial.md as a reader would, once for each way to install, and
// then the curl examples of docs/api.md.
//
// A block fenced as sh is run. "sh background" keeps running once it says that it is ready, and "sh archive" and
// "sh clone" belong to one way each. "sh grpcurl" needs that program. A text block is part of the last command's
// output, with … for anything. Any other block is the file that the line before it names.
package tutorial
