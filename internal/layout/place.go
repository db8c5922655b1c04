package layout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harborline.example/harborline/internal/sig"
)

// PlaceOf names a folder of this system until it boots again, so that no clone of the machine has the same. It is zero if the
// system does not tell.
func PlaceOf(dir string) sig.Hash {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, networkErr := os.Readlink("/proc/self/ns/net") // containers share a boot
	host, hostErr := os.Hostname()
	dir, dirErr := filepath.Abs(dir)
	if errors.Join(bootErr, networkErr, hostErr, dirErr) != nil {
		return sig.Hash{}
	}
	return sig.DigestBytes("harborline/place/1", fmt.Appendf(nil, "%q %q %q %q", boot, network, host, dir))
}
