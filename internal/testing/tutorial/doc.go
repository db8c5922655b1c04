// Package tutorial is only tests. They follow the manual's tutorials, guides and examples as a reader would: each fenced block is a
// command to run, a file to write, or output to expect.
package tutorial
