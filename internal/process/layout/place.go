package layout

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"harborline.example/harborline/internal/base/sig"
)

// PlaceForm numbers the way in which PlaceOf names a folder. The first had only its path, which containers share.
const PlaceForm = 2

// PlaceOf names a folder of this system until it boots again, so that no clone of the machine has the same. It names the folder
// by where that lies on its file system, since containers mount different folders at one path. A folder that is deleted or made
// anew keeps its place. The result is zero if the system does not tell.
func PlaceOf(dir string) sig.Hash {
	system, systemErr := thisSystem()
	at, atErr := locate(dir)
	if errors.Join(systemErr, atErr) != nil {
		return sig.Hash{}
	}
	return sig.DigestBytes("harborline/place/2", fmt.Appendf(nil, "%s %q %q", system, at.filesystem, path.Join(at.root, at.below)))
}

// IsPlaceOf reports whether a stored place is that of a folder. Up to release 0.5.0 a place had only the folder's path, which
// counts unless a mount has put another folder at that path or above it.
func IsPlaceOf(place sig.Hash, dir string) bool {
	system, systemErr := thisSystem()
	at, atErr := locate(dir)
	dir, dirErr := filepath.Abs(dir)
	if errors.Join(systemErr, atErr, dirErr) != nil || place == (sig.Hash{}) {
		return false
	}
	byPath := sig.DigestBytes("harborline/place/1", fmt.Appendf(nil, "%s %q", system, dir))
	return place == PlaceOf(dir) || (place == byPath && at.root == "/" && at.below != ".")
}

func thisSystem() (string, error) {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, networkErr := os.Readlink("/proc/self/ns/net") // containers share a boot
	host, hostErr := os.Hostname()
	return fmt.Sprintf("%q %q %q", boot, network, host), errors.Join(bootErr, networkErr, hostErr)
}

// location is where a folder lies, whatever links and mounts lead to it. Its paths are escaped as in /proc/self/mountinfo.
type location struct {
	filesystem string // the device's number, the type and the source
	root       string // the folder of the file system that is mounted
	below      string // the way from there
}

var (
	mountID      = regexp.MustCompile(`(?m)^mnt_id:\s*(\d+)$`)
	mountLine    = regexp.MustCompile(`(?m)^(\d+) \d+ (\S+) ([^ ]+) ([^ ]+) .*? - (\S+ [^ ]*) `)
	mountEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)
)

// locate finds a folder that need not exist.
func locate(dir string) (location, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return location{}, err
	}
	resolved, err := filepath.EvalSymlinks(dir)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		at, err := locate(filepath.Dir(dir))
		at.below = path.Join(at.below, mountEscaper.Replace(filepath.Base(dir)))
		return at, err
	} else if err != nil {
		return location{}, err
	}
	folder, err := os.Open(resolved)
	if err != nil {
		return location{}, err
	}
	defer folder.Close()
	info, infoErr := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", folder.Fd()))
	mounts, mountsErr := os.ReadFile("/proc/self/mountinfo")
	id := mountID.FindStringSubmatch(string(info))
	for _, mount := range mountLine.FindAllStringSubmatch(string(mounts), -1) {
		if id != nil && mount[1] == id[1] {
			below, err := filepath.Rel(mount[4], mountEscaper.Replace(resolved))
			return location{filesystem: mount[2] + " " + mount[5], root: mount[3], below: below}, err
		}
	}
	return location{}, errors.Join(infoErr, mountsErr, fmt.Errorf("no mount is listed for %s", dir))
}
