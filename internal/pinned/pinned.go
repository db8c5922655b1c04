// Package pinned holds tests to the sums that were recorded when a version of the rules was frozen, from version 4 on.
//
// Its slots must replay to the same roots for ever, so a recorded sum never changes. A test that fails here has found a change of a
// result, a root or a signed byte, which needs a further version of the rules. To record the sum of a new test, run it with
// HARBORLINE_PIN=1 on code that passes all the others.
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

// pathOf is in the folder of each package that has such tests. It has a line for each.
func pathOf(version int) string { return fmt.Sprintf("testdata/version-%d.sums", version) }

var (
	file sync.Mutex
	sums sync.Map // by running test and version
)

// Rules is a version of the rules, whose type this package lies below.
type Rules interface{ ~uint8 | ~int }

// Each runs a test under each version that has such sums. The first run has the test's own name, which its recorded sum goes by.
func Each[R Rules](t *testing.T, test func(*testing.T, R)) {
	test(t, 4)
	t.Run("5", func(t *testing.T) { test(t, 5) })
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
	switch at := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, name+" ") }); {
	case at >= 0 && lines[at] != line:
		return fmt.Errorf("version %d of the rules is frozen, but this gives %s, which is not the sum in %s", version, sum, path)
	case at >= 0:
		return nil
	case os.Getenv("HARBORLINE_PIN") == "":
		return fmt.Errorf("%s has no sum for this test: see package pinned", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.Join(slices.Sorted(slices.Values(append(lines, line))), "")), 0o644)
}
