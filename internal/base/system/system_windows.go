package system

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// These are the files of the user's terminal.
const TerminalIn, TerminalOut = "CONIN$", "CONOUT$"

// Create opens a new file for writing. Windows ignores modes, so a private file gets an access list that inherits nothing.
func Create(path string, mode fs.FileMode) (*os.File, error) {
	if mode&0o077 != 0 {
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	}
	handle, err := createPrivate(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

func createPrivate(path string) (windows.Handle, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	self, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return 0, err
	}
	access, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;SY)(A;;FA;;;" + self.User.Sid.String() + ")")
	if err != nil {
		return 0, err
	}
	attributes := &windows.SecurityAttributes{SecurityDescriptor: access}
	attributes.Length = uint32(unsafe.Sizeof(*attributes))
	return windows.CreateFile(name, windows.GENERIC_WRITE, windows.FILE_SHARE_READ, attributes, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
}

// CheckPrivate refuses a key's file that anybody may read or write but this user, the system and its administrators.
func CheckPrivate(path string, _ fs.FileMode) error {
	const content = windows.FILE_READ_DATA | windows.FILE_WRITE_DATA | windows.GENERIC_READ | windows.GENERIC_WRITE | windows.GENERIC_ALL
	self, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	security, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	list, _, err := security.DACL()
	open := err != nil || list == nil // a file without a list is open to all
	for i := uint32(0); !open && i < uint32(list.AceCount); i++ {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(list, i, &entry); err != nil {
			return err
		}
		who := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		open = entry.Header.AceType == windows.ACCESS_ALLOWED_ACE_TYPE && entry.Mask&content != 0 && !who.Equals(self.User.Sid) &&
			!who.IsWellKnown(windows.WinLocalSystemSid) && !who.IsWellKnown(windows.WinBuiltinAdministratorsSid)
	}
	if open {
		return fmt.Errorf(`%s is a private key that other users can get at: run icacls on it with /inheritance:r /grant:r "*%s:F"`, path, self.User.Sid)
	}
	return nil
}

// Owner is the same for all files, since Windows has no numbers for users.
func Owner(fs.FileInfo) (uid, gid int) { return 0, 0 }

// Allocated takes a file to have no holes.
func Allocated(info fs.FileInfo) int64 { return info.Size() }

// OpenFiles has no limit that a process could reach.
func OpenFiles() int { return math.MaxInt32 }

// The rest serves only nodes, their benchmark and the agent of a key.

const Pause, Continue = syscall.Signal(0), syscall.Signal(0)

func ProcessorTime() time.Duration     { return 0 }
func OwnGroup() *syscall.SysProcAttr   { return nil }
func OwnSession() *syscall.SysProcAttr { return nil }
func ForbidDumps() error               { return errors.ErrUnsupported }
func Dup(uintptr) (int, error)         { return 0, errors.ErrUnsupported }
func Close(int) error                  { return errors.ErrUnsupported }
func Truncate(uintptr, int64) error    { return errors.ErrUnsupported }
func Map(uintptr, int) ([]byte, error) { return nil, errors.ErrUnsupported }
func Unmap([]byte) error               { return errors.ErrUnsupported }
