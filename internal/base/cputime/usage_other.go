//go:build !linux

package cputime

func readUsage() usage { return usage{} }
