package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/system"
)

// createFile never replaces a file, and returns once this one is on disk.
func createFile(path string, data []byte) error {
	if err := durable.MkdirAll(durable.OS, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := durable.CreateFile(path, data, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return badInput("%s exists, and is left as it is", path)
	}
	return err
}

// normalized gives a passphrase the same bytes however it was typed or saved. Systems compose accents differently, and
// one that is read from a file may bring a byte order mark and the end of a line.
func normalized(passphrase string) string {
	return norm.NFC.String(strings.TrimRight(strings.TrimPrefix(passphrase, "\ufeff"), "\r\n"))
}

func seal(key *client.Key, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(normalized(passphrase))
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	armored := armor.NewWriter(&sealed)
	plain, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	seed, _ := key.Seed().MarshalText()
	_, err = plain.Write(append(seed, '\n'))
	err = errors.Join(err, plain.Close(), armored.Close())
	return sealed.Bytes(), err
}

func unseal(sealed []byte, passphrase string) (*client.Key, error) {
	var identities []age.Identity
	for _, form := range slices.Compact([]string{normalized(passphrase), passphrase}) { // other programs take it as given
		identity, err := age.NewScryptIdentity(form)
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	plain, err := age.Decrypt(unarmored(sealed), identities...)
	if err != nil {
		return nil, err
	}
	return readSeed(plain)
}

// unarmored takes a binary age file as it is, and an armored one also with the spaces that pasting leaves around lines.
func unarmored(sealed []byte) io.Reader {
	if !bytes.Contains(sealed, []byte(armor.Header)) {
		return bytes.NewReader(sealed)
	}
	var tidy bytes.Buffer
	for line := range bytes.Lines(sealed) {
		tidy.Write(bytes.TrimSpace(line))
		tidy.WriteByte('\n')
	}
	return armor.NewReader(&tidy)
}

func readSeed(r io.Reader) (*client.Key, error) {
	text, err := io.ReadAll(io.LimitReader(r, 1<<10))
	if err != nil {
		return nil, err
	}
	var seed client.Seed
	if seed.UnmarshalText(bytes.TrimSpace(text)) != nil { // whose error could quote the secret
		return nil, badInput("a secret is 64 hex digits")
	}
	return client.NewKey(seed), nil
}

func (k *keyring) passphrase(ctx context.Context, prompt string) (string, error) {
	if passphrase := os.Getenv(envPassphrase); normalized(passphrase) != "" {
		return passphrase, nil
	}
	passphrase, err := ask(ctx, prompt+": ", false)
	if errors.Is(err, errNoTerminal) {
		return "", badInput("a passphrase is needed, and there is no terminal to ask on: set %s. To sign, "+
			`"harborline keys unlock" in a terminal will also do`, envPassphrase)
	} else if err == nil && normalized(passphrase) == "" {
		return "", badInput("the passphrase is empty")
	}
	return passphrase, err
}

var errNoTerminal = errors.New("there is no terminal")

// ask reads a line from the terminal, even while standard input carries a file. In raw mode Ctrl-C ends the line.
func ask(ctx context.Context, prompt string, echo bool) (string, error) {
	tty, err := os.OpenFile(system.TerminalIn, os.O_RDWR, 0)
	if err != nil {
		return "", errNoTerminal
	}
	defer tty.Close()
	screen, err := os.OpenFile(system.TerminalOut, os.O_RDWR, 0)
	if err != nil {
		return "", errNoTerminal
	}
	defer screen.Close()
	fd := int(tty.Fd())
	state, err := term.MakeRaw(fd)
	if err != nil {
		return "", errNoTerminal
	}
	defer func() { _ = term.Restore(fd, state) }()
	both := struct {
		io.Reader
		io.Writer
	}{tty, screen}
	terminal, answer := term.NewTerminal(both, prompt), make(chan string, 1)
	go func() {
		defer close(answer)
		read := func() (string, error) { return terminal.ReadPassword(prompt) }
		if echo {
			read = terminal.ReadLine
		}
		if line, err := read(); err == nil {
			answer <- line
		}
	}()
	select {
	case line, ok := <-answer:
		if ok {
			return line, nil
		}
	case <-ctx.Done():
	}
	return "", context.Canceled
}
