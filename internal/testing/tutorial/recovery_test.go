package tutorial

import "testing"

func TestTheRehearsalOfARecoveryWorksAsWritten(t *testing.T) {
	t.Parallel()
	rehearsal, r := section(t, "operate/recovery.md", "Rehearse"), newReader(t)
	r.run(`go build -C "$ROOT" -o "$SHELF/harborline" ./cmd/harborline; export PATH=$SHELF:$PATH`)
	r.follow(rehearsal, "")
}
