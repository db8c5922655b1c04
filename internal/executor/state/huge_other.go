//go:build !linux

package state

func hugePage[T any](*T) []byte { return make([]byte, hugeBytes) }
