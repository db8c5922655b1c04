package cli

import (
	"strings"
	"testing"

	"harborline.example/harborline/internal/base/codec/codectest"
)

func FuzzUsersInput(f *testing.F) {
	f.Add(firstBundle)
	f.Add([]byte(`{"legs": [{"chain": "payments", "call": "transfer", "args": {"to": "bob", "amount": 30}}]}`))
	f.Add([]byte(`to=bob card.number=7 card.edition=alice list=[1,2]`))
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = parseBundleFile("bundle", data)
		_ = decodeJSON("signed", data, new(signedFile))
		if words := strings.Fields(string(data)); !strings.Contains(string(data), "@") { // which would name a file
			_, _ = new(Invocation).parseArgs(words)
		}
	})
}
