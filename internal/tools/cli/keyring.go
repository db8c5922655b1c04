package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/textfile"
	"harborline.example/harborline/internal/process/layout"
)

// The kinds of names.
const (
	kindKey     = "key"     // NAME.account and NAME.age, which is the seed in hex under a passphrase
	kindContact = "contact" // NAME.account alone
	kindLocal   = "local"   // a local network's funded key, which guards nothing and is not encrypted
)

const accountSuffix, secretSuffix, localSuffix = ".account", ".age", ".key"

// A name is shorter than an account, so neither can be taken for the other.
var keyName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,31}$`)

var quotedAccount = regexp.MustCompile(`"[0-9a-f]{64}"`)

// LocalKeyPath is where a local network keeps the key of one of its funded accounts.
func LocalKeyPath(dir, name string) string { return filepath.Join(dir, "keys", name+localSuffix) }

type keyEntry struct {
	Name    string           `json:"name"`
	Account client.PublicKey `json:"account"`
	Kind    string           `json:"kind"`
	// UnlockedUntil is filled in only for a listing.
	UnlockedUntil time.Time `json:"unlocked_until,omitzero"`

	key *client.Key // once unlocked
}

// keyring is the user's names, and the local network's where the user has none the same.
type keyring struct {
	dir       string
	byName    map[string]*keyEntry
	byAccount map[client.PublicKey]*keyEntry // one with a secret, if there is any
}

func openKeyring(localDir string) (*keyring, error) {
	k := &keyring{
		dir:    os.Getenv(envKeys),
		byName: map[string]*keyEntry{}, byAccount: map[client.PublicKey]*keyEntry{},
	}
	if config, err := os.UserConfigDir(); k.dir == "" && err == nil {
		k.dir = filepath.Join(config, "harborline", "keys")
	}
	for _, name := range namesIn(k.dir, accountSuffix) {
		e := &keyEntry{Name: name, Kind: kindContact}
		text, err := textfile.Read(k.path(name, accountSuffix))
		if err == nil {
			err = e.Account.UnmarshalText(bytes.TrimSpace(text))
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", k.path(name, accountSuffix), err)
		}
		if _, err := os.Stat(k.path(name, secretSuffix)); err == nil {
			e.Kind = kindKey
		}
		k.index(e)
	}
	if localDir == "" {
		return k, nil
	}
	local, err := localKeys(localDir)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(local)) {
		if key := local[name]; k.byName[name] == nil {
			k.index(&keyEntry{Name: name, Account: key.Public(), Kind: kindLocal, key: key})
		}
	}
	return k, nil
}

// localMarkPath holds the id of the one network on which a local network's keys may be used.
func localMarkPath(dir string) string { return filepath.Join(dir, "keys", "network") }

// localKeys returns the funded keys of the local network in dir, if there is one. It refuses keys that were made for
// another network, so that they cannot be brought to a real one.
func localKeys(dir string) (map[string]*client.Key, error) {
	keys, folder := map[string]*client.Key{}, filepath.Dir(localMarkPath(dir))
	for _, name := range namesIn(folder, localSuffix) {
		key, err := layout.ReadKey(LocalKeyPath(dir, name))
		if err != nil {
			return nil, err
		}
		keys[name] = key
	}
	if len(keys) == 0 {
		return keys, nil
	}
	network, err := layout.ReadNetwork(filepath.Join(dir, layout.GenesisFile))
	if err != nil {
		return nil, err
	}
	if mark, _ := os.ReadFile(localMarkPath(dir)); string(mark) != network.ID.String() {
		return nil, badInput("the unencrypted keys in %s were not made for this network: remove them, and use "+
			"\"harborline keys new\"", folder)
	}
	return keys, nil
}

func namesIn(dir, suffix string) (names []string) {
	files, _ := os.ReadDir(dir) // a missing folder has none
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), suffix); ok && keyName.MatchString(name) {
			names = append(names, name)
		}
	}
	return names
}

func (k *keyring) path(name, suffix string) string { return filepath.Join(k.dir, name+suffix) }

func (k *keyring) index(e *keyEntry) {
	if k.byName[e.Name] = e; !k.canSign(e.Account) {
		k.byAccount[e.Account] = e
	}
}

func (k *keyring) canSign(account client.PublicKey) bool {
	return k.byAccount[account] != nil && k.byAccount[account].Kind != kindContact
}

func (k *keyring) names() []string { return slices.Sorted(maps.Keys(k.byName)) }

// account reads a name, or 64 hex digits.
func (k *keyring) account(text string) (account client.PublicKey, _ error) {
	if e := k.byName[text]; e != nil {
		return e.Account, nil
	}
	if account.UnmarshalText([]byte(text)) != nil {
		return account, badInput("%q is neither 64 hex digits nor a known name (%s)", text, someOf(k.names()))
	}
	return account, nil
}

func (k *keyring) nameOf(account client.PublicKey) string {
	if e := k.byAccount[account]; e != nil {
		return e.Name
	}
	return account.String()
}

// withNames replaces the known accounts in JSON text. It leaves out the quotes, so no string can pose as one.
func (k *keyring) withNames(text string) string {
	return quotedAccount.ReplaceAllStringFunc(text, func(quoted string) string {
		if account, _ := k.account(strings.Trim(quoted, `"`)); k.byAccount[account] != nil {
			return k.nameOf(account)
		}
		return quoted
	})
}

func (k *keyring) unlock(ctx context.Context, account client.PublicKey) (*client.Key, error) {
	if !k.canSign(account) {
		return nil, badInput("the key of %s is not here", k.nameOf(account))
	}
	e := k.byAccount[account]
	if e.key != nil {
		return e.key, nil
	}
	path := k.path(e.Name, secretSuffix)
	sealed, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	passphrase, err := k.passphrase(ctx, "Passphrase of "+e.Name)
	if err != nil {
		return nil, err
	}
	key, err := unseal(sealed, passphrase)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, badInput("that is not the passphrase of %s", e.Name)
	} else if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	} else if key.Public() != account {
		return nil, fmt.Errorf("%s is not the key of the account in %s", path, k.path(e.Name, accountSuffix))
	}
	e.key = key
	return key, nil
}

func (k *keyring) checkFree(name string) error {
	switch {
	case k.dir == "":
		return badInput("there is no folder for keys: set %s", envKeys)
	case !keyName.MatchString(name):
		return badInput("a name starts with a small letter, and has at most 32 small letters, digits, - and _")
	case k.byName[name] != nil:
		return badInput("the name %s is taken, by the account %s", name, k.byName[name].Account)
	}
	return nil
}

func (k *keyring) addContact(name string, account client.PublicKey) (*keyEntry, error) {
	if err := k.checkFree(name); err != nil {
		return nil, err
	}
	return &keyEntry{Name: name, Account: account, Kind: kindContact},
		createFile(k.path(name, accountSuffix), []byte(account.String()+"\n"))
}

// addKey stores the secret first, so that no account is ever shown whose key could be lost.
func (k *keyring) addKey(ctx context.Context, name string, key *client.Key) (*keyEntry, error) {
	if err := k.checkFree(name); err != nil {
		return nil, err
	}
	passphrase, err := k.passphrase(ctx, "New passphrase for "+name)
	if err != nil {
		return nil, err
	}
	if again, err := k.passphrase(ctx, "Once more"); err != nil {
		return nil, err
	} else if again != passphrase {
		return nil, badInput("the two passphrases differ")
	}
	sealed, err := seal(key, passphrase)
	if err == nil {
		err = createFile(k.path(name, secretSuffix), sealed)
	}
	if err != nil {
		return nil, err
	}
	e, err := k.addContact(name, key.Public())
	e.Kind = kindKey
	return e, err
}
