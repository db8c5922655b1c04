// Package proc observes the benchmark's own processes from outside: their CPU time, memory, files and metrics.
// It needs Linux for all but the last two, and returns errors.ErrUnsupported elsewhere.
package proc

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/system"
)

// CPUMeter measures the CPU time of a process and of those that replace it.
type CPUMeter struct {
	PID func() int // zero while there is none

	pid  int
	used time.Duration
	at   time.Time
}

// Lap returns the CPU time and the time since the last call.
func (m *CPUMeter) Lap() (used, elapsed time.Duration) {
	if pid := m.PID(); pid != m.pid {
		m.pid, m.used = pid, 0
	}
	if total, err := CPU(m.pid); err == nil && m.pid != 0 {
		used, m.used = total-m.used, total
	}
	now := time.Now()
	elapsed, m.at = now.Sub(m.at), now
	return used, elapsed
}

// DiskBytes is the space allocated to everything under a folder. Files that vanish meanwhile count as empty.
func DiskBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += system.Allocated(info)
			}
		}
		return nil
	})
	return total
}

// adminClient keeps no connection, since the node at the other end may be cut off or replaced at any time.
var adminClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// Get fetches a path from a node's admin URL.
func Get(ctx context.Context, admin, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// Gauge reads one of a node's metrics.
func Gauge(ctx context.Context, admin, name string) (float64, error) {
	values, err := metrics(ctx, admin, "/metrics?chain=*", name)
	if err != nil {
		return 0, err
	}
	return values[0], nil
}

// metrics reads those of a node's metrics that have these names. Of one with labels it returns the sum.
func metrics(ctx context.Context, admin, path string, names ...string) ([]float64, error) {
	page, err := Get(ctx, admin, path)
	if err != nil {
		return nil, err
	}
	values, found := make([]float64, len(names)), make([]bool, len(names))
	for line := range strings.Lines(string(page)) {
		if i := slices.Index(names, line[:max(strings.IndexAny(line, " {"), 0)]); i >= 0 {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			if err != nil {
				return nil, err
			}
			values[i], found[i] = values[i]+value, true
		}
	}
	if i := slices.Index(found, false); i >= 0 {
		return nil, fmt.Errorf("the node at %s has no metric %s", admin, names[i])
	}
	return values, nil
}
