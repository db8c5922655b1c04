//go:build !linux

package state

func hugePage(*arena) []byte { return make([]byte, hugeBytes) }
