package tomlfile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/tomlfile"
)

func TestAnErrorNamesAWholeCharacter(t *testing.T) {
	const space = "U+00A0, which only looks like a space"
	for text, want := range map[string]string{
		"a\u00a0= 1": space, "a =\u00a01": space, "\u00a0a = 1": space, "\ufeffa = 1\u00a0": space, "# é\r\na = \"é\"\u00a0": space,
		"a = “b”": "U+201C '“'",
	} {
		var into map[string]any
		require.ErrorContains(t, tomlfile.Decode("t.toml", []byte(text), &into), want, text)
	}
}
