package observer

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// cursor is a position in the feed of changes. Its root is masked by a form, and its era tells whether a recovery has lost it.
type cursor struct {
	wire.SlotRoot
	since wire.Slot // the state has been the same from this slot on
	era   sig.Hash
}

func (c cursor) String() string { return fmt.Sprintf("%d.%d.%s.%s", c.Slot, c.since, c.Root, c.era) }

func parseCursor(text string) (c cursor, _ error) {
	if parts := strings.SplitN(text, ".", 4); len(parts) == 4 {
		slot, badSlot := strconv.ParseUint(parts[0], 10, 64)
		since, badSince := strconv.ParseUint(parts[1], 10, 64)
		c.Slot, c.since = wire.Slot(slot), wire.Slot(since)
		if cmp.Or(badSlot, badSince, c.Root.UnmarshalText([]byte(parts[2])), c.era.UnmarshalText([]byte(parts[3]))) == nil {
			return c, nil
		}
	}
	return c, refusal.New(refusal.Malformed, `%.40q is not a cursor of changes: give one that a feed has sent, or "now", or none`, text)
}

// form is the digest of how a program shows its entries as JSON.
type form sig.Hash

func formOf(entries app.Entries) form {
	digest := sha256.New()
	described, whole := entries.Form()
	if digest.Write(described); !whole && copyProgram(digest) != nil {
		digest.Write([]byte(rand.Text())) // no other process is known to show them alike
	}
	return form(digest.Sum(nil))
}

func copyProgram(to io.Writer) (err error) {
	path := "/proc/self/exe" // is what runs, even if its file has been replaced
	if runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return err
		}
	}
	program, err := os.Open(path)
	if err != nil {
		return err
	}
	defer program.Close()
	_, err = io.Copy(to, program)
	return err
}

// mask turns a root into a cursor's, and back. Under another form that gives no root of the chain, so the feed restarts.
func (f form) mask(root sig.Hash) sig.Hash {
	subtle.XORBytes(root[:], root[:], f[:])
	return root
}
