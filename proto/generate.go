// Package proto holds the schema of the public API, and beside it the code that buf generates from it. The
// generators run at the versions of the libraries that the generated code uses.
package proto

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf generate
