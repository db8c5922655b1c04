package layout

import "golang.org/x/sys/unix"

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
