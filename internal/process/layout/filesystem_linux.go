package layout

import (
	"os"

	"golang.org/x/sys/unix"
)

// outOfPlace names the file systems that never write over a file's blocks. That of ZFS is from its own source.
var outOfPlace = map[uint32]string{
	unix.BTRFS_SUPER_MAGIC: "btrfs", unix.BCACHEFS_SUPER_MAGIC: "bcachefs", unix.F2FS_SUPER_MAGIC: "f2fs",
	unix.NILFS_SUPER_MAGIC: "nilfs", 0x2fc12fc1: "zfs",
}

// copiesOnWrite returns the name of a file's file system if it is known to be one of those, or else "".
func copiesOnWrite(path string) string {
	var info unix.Statfs_t
	if unix.Statfs(path, &info) != nil {
		return ""
	}
	return outOfPlace[uint32(info.Type)]
}

// keepInPlace has btrfs write over an empty file's blocks. It returns the least size for that, since a shorter file lies among the
// metadata, which is always copied. Elsewhere it returns zero.
func keepInPlace(file *os.File) int {
	const noCopyOnWrite = 0x00800000 // FS_NOCOW_FL in ioctl_iflags(2)
	fd := int(file.Fd())
	var info unix.Statfs_t
	if unix.Fstatfs(fd, &info) != nil || uint32(info.Type) != unix.BTRFS_SUPER_MAGIC ||
		unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, noCopyOnWrite) != nil {
		return 0
	}
	return int(info.Bsize)
}
