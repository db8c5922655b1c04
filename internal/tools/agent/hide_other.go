//go:build !linux

package agent

func hideMemory() error { return nil }
