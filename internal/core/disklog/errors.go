package disklog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

var (
	// ErrCorrupt says that the bytes which were read are not those that were written.
	ErrCorrupt = errors.New("damaged log record")
	// ErrUnreadable says that the disk gives no bytes for a stretch, as with a bad sector or a missing file. They may
	// come back, so it is a reason to get another copy, and none to forget or delete this one.
	ErrUnreadable = errors.New("unreadable log record")
	// ErrGone says that a position lies in no segment of the log.
	ErrGone = errors.New("no such log segment")
	// ErrArchived says that a position lies in a segment that has moved to the archive.
	ErrArchived = errors.New("the log segment is archived")
	// ErrUnreachable says that the archive gave no answer, which says nothing of what it holds.
	ErrUnreachable = errors.New("the archive cannot be read")
	// ErrFull says that nothing was appended, because the disk has no room.
	ErrFull = errors.New("the disk is full")
	// ErrFailed says that a write or a sync has failed. The log takes nothing more until it is opened again.
	ErrFailed = errors.New("has failed; check the disk, then restart")
)

// ReadError ends a replay at a fault that says nothing of the records, such as too many open files or an archive that
// is down. The stretch starts at the first entry that was not visited, and ends with that entry's segment.
type ReadError struct {
	Stretch
	Err error
}

func (e *ReadError) Error() string { return fmt.Sprintf("reading the log at %s: %v", e.From, e.Err) }
func (e *ReadError) Unwrap() error { return e.Err }

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsDamage reports whether a read failed in a way that calls for another copy of the record.
func IsDamage(err error) bool { return isAny(err, ErrCorrupt, ErrUnreadable, ErrGone) }

// IsFull reports whether an error says that the disk has no room.
func IsFull(err error) bool { return isAny(err, ErrFull, syscall.ENOSPC, syscall.EDQUOT) }

// IsShortage reports whether an error says that room, file descriptors or memory have run out. That passes, and says
// nothing of the files.
func IsShortage(err error) bool {
	return IsFull(err) || isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
}

// Explain adds ErrUnreadable to the errors with which a file system refuses a file, or a part of one.
func Explain(err error) error {
	if isAny(err, syscall.EIO, syscall.EBADMSG, errBadStructure, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// unreadable is Explain for a segment. Whatever the system gives as the cause, a log does not hold what it cannot read.
func unreadable(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); refused && !IsShortage(err) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return Explain(err)
}
