package disklog

import (
	"errors"
	"io/fs"
)

// Answer is what a read from an archive says of its file.
type Answer uint8

// The answers.
const (
	Sound       Answer = iota
	Missing            // the archive works, and has no such file
	Wrong              // the file ends too soon, or its bytes fail their check
	Unavailable        // the read was refused, by the archive or on the way there, which says nothing of the file
)

// MaxStrikes show that a file cannot be read, as with a bad sector or a class that needs a restore. An Unavailable read is a strike only
// if a like read of another file is answered next. So an archive that refuses reads blindly condemns less than one file in 2^MaxStrikes
// of those that it has refused once.
const MaxStrikes = 24

// AnswerOf sorts the error of a read, and of the check of its bytes, which must wrap ErrCorrupt.
func AnswerOf(err error) Answer {
	switch {
	case err == nil:
		return Sound
	case errors.Is(err, fs.ErrNotExist):
		return Missing
	case errors.Is(err, ErrCorrupt):
		return Wrong
	}
	return Unavailable
}

// IsLoss reports whether the archive has answered, and not with what it was given.
func (a Answer) IsLoss() bool { return a == Missing || a == Wrong }
