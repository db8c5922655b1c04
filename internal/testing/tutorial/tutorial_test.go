package tutorial

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func section(t *testing.T, page, heading string) string {
	_, text, _ := strings.Cut(readPage(t, page), "\n## "+heading+"\n")
	text, _, _ = strings.Cut(text, "\n## ")
	require.Contains(t, text, "```sh")
	return text
}

// publishRepository makes one afresh, so that it has the working tree and not the last commit.
const publishRepository = `(export GIT_DIR=$SHELF/harborline.git; git init --quiet --bare; cd "$ROOT"
	git --work-tree=. add --all
	git --work-tree=. -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false \
		commit --quiet -m test)
	export REPOSITORY=file://$SHELF/harborline.git`

func TestTheTutorialWorksAsWritten(t *testing.T) {
	t.Parallel()
	page := readPage(t, "start/tutorial.md", "node", "npm", "git", "curl")
	install, migration := readPage(t, "start/installing.md"), section(t, "build/recipes.md", "A migration")
	byHand, inGo := section(t, "reference/api.md", "With curl and grpcurl"), section(t, "build/clients.md", "A first program in Go")
	deadline := section(t, "build/recipes.md", "A deadline")

	for way, publish := range map[string]string{
		"archive": `export ARCHIVE; ARCHIVE=$("$ROOT/scripts/release" "$SHELF")`,
		"clone":   publishRepository,
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			r := newReader(t)
			r.run(publish)
			installer := r.elsewhere()
			installer.follow(install, way)
			installer.terminals[""]()
			r.follow(page, way)
			r.follow(byHand, way)
			r.follow(inGo, way)
			if way == "archive" {
				r.follow(migration, way)
				r.run("go build -C harborline ./examples/...")
			} else {
				r.follow(deadline, way)
			}
		})
	}
}

// The lending market's genesis data needs the pool to be the first chain that is added.
func TestTheExamplesWorkAsWritten(t *testing.T) {
	t.Parallel()
	pool := section(t, "../examples/pool/README.md", "Running it")
	lend := section(t, "../examples/lend/README.md", "Running it")
	r := newReader(t)
	r.run(`go build -C "$ROOT" -o "$SHELF/harborline" ./cmd/harborline
		export PATH=$SHELF:$PATH
		cp -R "$ROOT"/{go.mod,go.sum,source.go,app,apps,client,executor,internal,observer,proto,examples} .`)
	r.start("harborline up")
	r.follow(pool, "")
	r.follow(lend, "")

	// The README shows one run's real output.
	firstScreen, _, _ := strings.Cut(readPage(t, "../README.md"), "\n## ")
	firstScreen = regexp.MustCompile(`\d+, after \d+ ms|[0-9a-f]{64}`).ReplaceAllString(firstScreen, "…")
	r.follow(strings.ReplaceAll(firstScreen, "go run ./cmd/harborline", "harborline"), "")
}
