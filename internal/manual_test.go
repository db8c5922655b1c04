package internal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpan    = regexp.MustCompile("`[^`]*`")
	localLink   = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\w -]`)
)

func prose(t *testing.T, path string) string {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(page), "")
}

func hasAnchor(t *testing.T, path, anchor string) bool {
	anchors := map[string]int{}
	for _, h := range heading.FindAllStringSubmatch(prose(t, path), -1) {
		name := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")
		if earlier := anchors[name]; earlier > 0 {
			anchors[fmt.Sprint(name, "-", earlier)]++
		}
		anchors[name]++
	}
	return anchors[anchor] > 0
}

func TestTheManualsLinksLeadSomewhereAndTheReadmeListsEveryPage(t *testing.T) {
	pages, err := filepath.Glob("../docs/*/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	readme := prose(t, "../README.md")
	for _, page := range pages {
		assert.True(t, strings.Contains(readme, "("+strings.TrimPrefix(page, "../")+")"), "the README does not list %s", page)
	}
	for _, page := range append(pages, "../README.md", "../CHANGELOG.md", "testing/bench/README.md", "testing/simulate/README.md") {
		for _, link := range localLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, page), ""), -1) {
			target := page
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			_, err := os.Stat(target)
			assert.True(t, err == nil && (link[2] == "" || hasAnchor(t, target, link[2])), "%s has the dead link %s", page, link[0][1:])
		}
	}
}
