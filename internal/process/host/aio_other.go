//go:build !linux

package host

import "errors"

type aio struct{ pending int }

func newAIO(func()) (*aio, error)                            { return nil, errors.ErrUnsupported }
func (*aio) submit(uintptr, []byte, int64, func(error)) bool { return false }
func (*aio) reap(*bool)                                      {}
func (*aio) close() error                                    { return nil }
