// Package release names the source that a program was built from.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// Number is that of the first release in CHANGELOG.md.
const Number = "0.7.0"

// commit is set with the linker's -X where Go does not see the checkout, as in deploy/Dockerfile.
var commit string

// Version is what --version prints.
func Version() string {
	built := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			built[s.Key] = s.Value
		}
	}
	from := fmt.Sprintf("%.12s", built["vcs.revision"])
	if built["vcs.modified"] == "true" {
		from += "-dirty"
	}
	return fmt.Sprintf("%s (commit %s)", Number, cmp.Or(commit, from, "unknown"))
}
