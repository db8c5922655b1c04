// Package pinned holds tests to the sums that were recorded for each version of the rules, from version 4 on.
//
// The slots of a released version must replay to the same roots for ever, so its sums never change. A test that fails here has found
// a change of a result, a root or a signed byte, which belongs in the open version: the one that no release has yet.
//
// Running tests with HARBORLINE_PIN=1 records the sums of new tests, and writes those of the open version anew. Record a story under
// the released versions before you change the code that it runs.
package pinned

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

const (
	first    = 4
	released = 6 // the last version that a release has
	newest   = 7
)

// pathOf is in the folder of each package that has such tests. It has a line for each.
func pathOf(version int) string { return fmt.Sprintf("testdata/version-%d.sums", version) }

var (
	file sync.Mutex
	sums sync.Map // by running test and version
)

// Rules is a version of the rules, whose type this package lies below.
type Rules interface{ ~uint8 | ~int }

// Versions lists those that have sums, with the oldest first.
func Versions[R Rules]() (all []R) {
	for version := first; version <= newest; version++ {
		all = append(all, R(version))
	}
	return all
}

// Each runs a test under each of the Versions. The first run has the test's own name, which its recorded sum goes by.
func Each[R Rules](t *testing.T, test func(*testing.T, R)) {
	test(t, first)
	for _, version := range Versions[R]()[1:] {
		t.Run(fmt.Sprint(int(version)), func(t *testing.T) { test(t, version) })
	}
}

// Sum returns a test's hash, whose sum at the end must be the one that was recorded for the test's name under that version.
func Sum[R Rules](t testing.TB, rules R) hash.Hash {
	sum, key := sha256.New(), [2]any{t, int(rules)}
	if earlier, has := sums.LoadOrStore(key, sum); has {
		return earlier.(hash.Hash)
	}
	t.Cleanup(func() {
		if sums.Delete(key); t.Failed() || t.Skipped() {
			return
		}
		if err := check(int(rules), t.Name(), fmt.Sprintf("%x", sum.Sum(nil)[:16])); err != nil {
			t.Error(err)
		}
	})
	return sum
}

func check(version int, name, sum string) error {
	path := pathOf(version)
	file.Lock()
	defer file.Unlock()
	text, err := os.ReadFile(path)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	lines, line := slices.Collect(strings.Lines(string(text))), name+" "+sum+"\n"
	at := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, name+" ") })
	switch {
	case at >= 0 && lines[at] == line:
		return nil
	case at >= 0 && version <= released:
		return fmt.Errorf("version %d of the rules is frozen, but this gives %s, which is not the sum in %s", version, sum, path)
	case os.Getenv("HARBORLINE_PIN") == "":
		return fmt.Errorf("this gives %s, which %s does not have for this test: see package pinned", sum, path)
	case at >= 0:
		lines = slices.Delete(lines, at, at+1)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.Join(slices.Sorted(slices.Values(append(lines, line))), "")), 0o644)
}
