// Package pinned holds tests to the sums that were recorded when version 4 of the rules was frozen.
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

// path is in the folder of each package that has such tests. It has a line for each.
const path = "testdata/version-4.sums"

var (
	file sync.Mutex
	sums sync.Map // of the running tests
)

// Sum returns a test's hash, whose sum at the end must be the one that was recorded for the test's name.
func Sum(t testing.TB) hash.Hash {
	sum := sha256.New()
	if earlier, has := sums.LoadOrStore(t, sum); has {
		return earlier.(hash.Hash)
	}
	t.Cleanup(func() {
		if sums.Delete(t); t.Failed() || t.Skipped() {
			return
		}
		if err := check(t.Name(), fmt.Sprintf("%x", sum.Sum(nil)[:16])); err != nil {
			t.Error(err)
		}
	})
	return sum
}

func check(name, sum string) error {
	file.Lock()
	defer file.Unlock()
	text, err := os.ReadFile(path)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	lines, line := slices.Collect(strings.Lines(string(text))), name+" "+sum+"\n"
	switch at := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, name+" ") }); {
	case at >= 0 && lines[at] != line:
		return fmt.Errorf("version 4 of the rules is frozen, but this gives %s, which is not the sum in %s", sum, path)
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
