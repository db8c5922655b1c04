package host

import "syscall"

// dataLimit is that of ulimit -d, and of systemd's LimitDATA.
func dataLimit() (uint64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_DATA, &limit)
	return limit.Cur, err
}
