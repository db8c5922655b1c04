package proc

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// CPU is the processor time that a process has used, in the kernel too.
func CPU(pid int) (time.Duration, error) {
	const schedulerClock = 2 // with the next line, this is what clock_getcpuclockid(3) computes
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used)
	return time.Duration(used.Nano()), err
}

// RSS is the resident memory of a process, in bytes.
func RSS(pid int) (int64, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return 0, err
	}
	var size, resident int64
	_, err = fmt.Sscan(string(data), &size, &resident)
	return resident * int64(os.Getpagesize()), err
}

// PSS is like RSS, but divides each shared page among the processes that have it.
func PSS(pid int) (int64, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	if err != nil {
		return 0, err
	}
	var kibibytes int64
	_, value, _ := bytes.Cut(data, []byte("\nPss:"))
	_, err = fmt.Sscan(string(value), &kibibytes)
	return kibibytes << 10, err
}

// Stopped reports whether a signal has stopped every thread of a process.
func Stopped(pid int) (bool, error) {
	dir := fmt.Sprintf("/proc/%d/task", pid)
	threads, err := os.ReadDir(dir)
	for _, thread := range threads {
		stat, err := os.ReadFile(filepath.Join(dir, thread.Name(), "stat"))
		if err == nil && !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" T")) {
			return false, nil
		}
	}
	return err == nil, err
}

// Writing lists the files that a process has open for writing.
func Writing(pid int) ([]os.FileInfo, error) {
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	entries, err := os.ReadDir(dir)
	var files []os.FileInfo
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		// The link's own mode shows how the file was opened.
		if link, err := os.Lstat(path); err != nil || link.Mode()&0o200 == 0 {
			continue
		}
		if file, err := os.Stat(path); err == nil && file.Mode().IsRegular() {
			files = append(files, file)
		}
	}
	return files, err
}

// kernelCounts are the counts that /proc has. It gives context switches for each thread, and Go's threads do not end.
func kernelCounts(pid int) (c Counts, err error) {
	dir := fmt.Sprintf("/proc/%d", pid)
	threads, err := os.ReadDir(filepath.Join(dir, "task"))
	if err != nil {
		return c, err
	}
	for _, thread := range threads {
		if status, err := os.ReadFile(filepath.Join(dir, "task", thread.Name(), "status")); err == nil {
			c.Wakeups += field(status, "voluntary_ctxt_switches")
			c.Preemptions += field(status, "nonvoluntary_ctxt_switches")
		}
		var ran, queued time.Duration
		times, _ := os.ReadFile(filepath.Join(dir, "task", thread.Name(), "schedstat")) // not every kernel keeps them
		if _, err := fmt.Sscan(string(times), &ran, &queued); err == nil {
			c.Queued += queued
		}
	}
	calls, err := os.ReadFile(filepath.Join(dir, "io"))
	c.ReadCalls, c.WriteCalls = field(calls, "syscr"), field(calls, "syscw")
	return c, err
}

// field returns the number in the line "name: number", which is not the file's first.
func field(file []byte, name string) int64 {
	_, rest, _ := bytes.Cut(file, []byte("\n"+name+":"))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	number, _ := strconv.ParseInt(string(bytes.TrimSpace(value)), 10, 64)
	return number
}
