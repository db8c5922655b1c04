package tutorial

import (
	"runtime"
	"testing"
)

func TestTheWayToProductionWorksAsWritten(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the page gives each host a loopback address of its own, which only Linux has by default")
	}
	page, r := readPage(t, "operate/production.md", "openssl", "tar"), newReader(t)
	r.run(`go build -C "$ROOT" -o "$SHELF/harborline" ./cmd/harborline; export PATH=$SHELF:$PATH`)
	r.follow(page, "")
}
