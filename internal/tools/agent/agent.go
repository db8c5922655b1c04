// Package agent keeps an unlocked key in a process of its own, which signs for a while, as ssh-agent does.
//
// The secret reaches that process through a pipe, is written to no file, and is never given out. The agent's socket lies
// in a folder that only its user can enter. So whatever runs as that user, or as root, can have anything signed until the
// time is up, and nobody else can.
package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/system"
)

// An agent greets each connection with the end of its time, and then takes one request.
const (
	requestSign = 's' // followed by a digest, and answered with a signature
	requestLock = 'l' // answered by the end of the process
)

// patience bounds a conversation, from either side.
const patience = 5 * time.Second

// ErrLocked says that no agent has the key.
var ErrLocked = errors.New("the key is locked")

// Agent is where the agent of one key is, if there is one.
type Agent struct {
	account sig.PublicKey
	socket  string
}

// Of returns the agent of an account, for this user.
func Of(account sig.PublicKey) Agent {
	return Agent{account, filepath.Join(userFolder(), account.String()[:24])} // a socket's path has only about 100 bytes
}

func userFolder() string {
	base := os.Getenv("XDG_RUNTIME_DIR")
	if !filepath.IsAbs(base) {
		base = os.TempDir()
	}
	return filepath.Join(base, fmt.Sprintf("harborline-%d", os.Getuid()))
}

// checkFolder refuses one that another user could enter, or has put in its place.
func (a Agent) checkFolder() error {
	folder := filepath.Dir(a.socket)
	info, err := os.Lstat(folder)
	if err != nil {
		return err
	}
	if owner, _ := system.Owner(info); !info.IsDir() || info.Mode().Perm()&0o077 != 0 || owner != os.Getuid() {
		return fmt.Errorf("%s must be a folder that only you can enter: remove it, or set XDG_RUNTIME_DIR to one", folder)
	}
	return nil
}

// Start replaces any agent of the key by a process that signs until a time. command must lead to Serve.
func Start(command *exec.Cmd, key *sig.Key, until time.Time) error {
	a := Of(key.Public())
	if err := os.Mkdir(filepath.Dir(a.socket), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := a.Lock(); err != nil { // which checks the folder
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: a.socket})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false)
	socket, err := listener.File()
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	seed := key.Seed()
	command.Stdin = bytes.NewReader(binary.BigEndian.AppendUint64(seed[:], uint64(until.UnixMilli())))
	command.ExtraFiles, command.Dir = []*os.File{socket}, "/"
	command.SysProcAttr = system.OwnSession()
	if err := errors.Join(command.Start(), socket.Close()); err != nil {
		return err
	}
	if _, err := a.Until(); err != nil {
		return fmt.Errorf("the agent did not start: %w", errors.Join(err, command.Process.Kill()))
	}
	return nil
}

func (a Agent) dial() (_ net.Conn, until time.Time, _ error) {
	if a.checkFolder() != nil {
		return nil, until, ErrLocked
	}
	conn, err := net.DialTimeout("unix", a.socket, patience)
	if err != nil {
		return nil, until, ErrLocked
	}
	var millis int64
	err = errors.Join(conn.SetDeadline(time.Now().Add(patience)), binary.Read(conn, binary.BigEndian, &millis))
	if err == nil {
		return conn, time.UnixMilli(millis), nil
	}
	if conn.Close(); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, until, fmt.Errorf("the agent at %s does not answer: end its process", a.socket)
	}
	return nil, until, ErrLocked // it has just ended
}

// Until returns when the agent ends, or ErrLocked.
func (a Agent) Until() (time.Time, error) {
	conn, until, err := a.dial()
	if err != nil {
		return until, err
	}
	return until, conn.Close()
}

// Sign returns the key's signature of a digest, or ErrLocked.
func (a Agent) Sign(digest sig.Hash) (signature sig.Signature, _ error) {
	conn, _, err := a.dial()
	if err != nil {
		return signature, err
	}
	defer conn.Close()
	if _, err = conn.Write(append([]byte{requestSign}, digest[:]...)); err == nil {
		_, err = io.ReadFull(conn, signature[:])
	}
	if err != nil || !a.account.Verify(digest, signature) {
		return sig.Signature{}, ErrLocked
	}
	return signature, nil
}

// Lock ends the agent, if there is one.
func (a Agent) Lock() error {
	if err := a.checkFolder(); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	conn, _, err := a.dial()
	if err == nil {
		defer conn.Close()
		if _, err = conn.Write([]byte{requestLock}); err == nil {
			_, err = io.Copy(io.Discard, conn)
		}
	}
	if err != nil && !errors.Is(err, ErrLocked) {
		return err
	}
	_ = os.Remove(a.socket) // there may be none
	return nil
}

// LockAll ends all of this user's agents, also those whose key files are in another folder or have been deleted.
func LockAll() error {
	folder := userFolder()
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		if e.Type() == fs.ModeSocket {
			err = errors.Join(err, Agent{socket: filepath.Join(folder, e.Name())}.Lock())
		}
	}
	return err
}
