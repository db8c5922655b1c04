package cli

import (
	"bytes"
	"io"
	"os"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"harborline.example/harborline/client"
)

// sealCheaply makes a key file as the age program does without --armor, but with little work.
func sealCheaply(t *testing.T, key *client.Key, passphrase string) []byte {
	recipient, err := age.NewScryptRecipient(passphrase)
	require.NoError(t, err)
	recipient.SetWorkFactor(2)
	var sealed bytes.Buffer
	plain, err := age.Encrypt(&sealed, recipient)
	require.NoError(t, err)
	seed, _ := key.Seed().MarshalText()
	_, err = io.Copy(plain, bytes.NewReader(seed))
	require.NoError(t, err)
	require.NoError(t, plain.Close())
	return sealed.Bytes()
}

func TestAPassphraseOpensItsKeyHoweverItWasSaved(t *testing.T) {
	key := client.GenerateKey()
	for _, given := range []string{"caf\u00e9", "cafe\u0301", "caf\u00e9\r", "\ufeffcaf\u00e9\r\n"} {
		for _, sealedUnder := range []string{"caf\u00e9", given} { // release 0.1.0 took it as given
			opened, err := unseal(sealCheaply(t, key, sealedUnder), given)
			require.NoError(t, err, "%q", given)
			require.Equal(t, key, opened)
		}
	}
	_, err := unseal(sealCheaply(t, key, "café"), "café ")
	require.ErrorAs(t, err, new(*age.NoIdentityMatchError))
}

func TestKeyFilesAreReadAsEditorsSaveThem(t *testing.T) {
	t.Setenv(envKeys, t.TempDir())
	t.Setenv(envPassphrase, "cafe\u0301\r")
	k, err := openKeyring("")
	require.NoError(t, err)
	key := client.GenerateKey()
	_, err = k.addKey(t.Context(), "dana", key)
	require.NoError(t, err)
	for _, suffix := range []string{accountSuffix, secretSuffix} {
		text, err := os.ReadFile(k.path("dana", suffix))
		require.NoError(t, err)
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().
			String(strings.ReplaceAll(string(text), "\n", " \r\n  "))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(k.path("dana", suffix), []byte(saved), 0o600))
	}
	t.Setenv(envPassphrase, "caf\u00e9")
	k, err = openKeyring("")
	require.NoError(t, err)
	opened, err := k.unlock(t.Context(), key.Public())
	require.NoError(t, err)
	require.Equal(t, key, opened)
}
