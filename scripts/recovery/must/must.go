// Package must ends a case's program at an error that says nothing about the network under test.
package must

import (
	"fmt"
	"os"
	"path/filepath"
)

// Do prints an error and exits with status 2. Status 1 is for a broken promise.
func Do(err error) {
	if err != nil {
		fmt.Println(filepath.Base(os.Args[0])+":", err)
		os.Exit(2)
	}
}

// Get is Do for a call that also returns a value.
func Get[T any](v T, err error) T {
	Do(err)
	return v
}
