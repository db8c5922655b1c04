package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"harborline.example/harborline/internal/base/textfile"
)

// maxFileBytes leaves room for the largest submission, escaped, in UTF-16.
const maxFileBytes = 8 << 20

// readText reads a file, or standard input for "-".
func (in *Invocation) readText(path string) ([]byte, error) {
	r := in.cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, badInput("%w", err)
		}
		defer file.Close()
		r = file
	}
	limit := max(in.fileBytes, maxFileBytes)
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(r), int64(limit)+1))
	switch {
	case err != nil:
		return nil, badInput("%w", err)
	case len(text) > limit:
		return nil, badInput("%s has over %d MiB, far more than a submission holds", path, limit>>20)
	case !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0:
		return nil, badInput("%s is not UTF-8 text: save it as UTF-8", path)
	}
	return text, nil
}

// escapes matches each one in JSON. Its group is a surrogate without its pair, which encoding/json would replace.
var escapes = regexp.MustCompile(`\\(?:u[dD][89abAB]..\\u[dD][c-fC-F]..|(u[dD][89a-fA-F]..)|.)`)

// decodeJSON is strict. It keeps numbers exact, and refuses unknown and repeated keys.
func decodeJSON(source string, text []byte, into any) error {
	at := func(offset int64, format string, args ...any) error {
		line := 1 + bytes.Count(text[:min(max(offset-1, 0), int64(len(text)))], []byte("\n"))
		return badInput("%s:%d: %s", source, line, fmt.Sprintf(format, args...))
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); ok {
		return at(syntax.Offset, "not valid JSON: %v", syntax)
	}
	for _, match := range escapes.FindAllSubmatchIndex(text, -1) {
		if half := match[2]; half >= 0 {
			return at(int64(half), "%s is half of a character", text[match[0]:match[1]])
		}
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	if tokens.UseNumber(); repeatsKey(tokens) {
		return at(tokens.InputOffset(), "this key is given twice")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return at(wrong.Offset, "%s cannot be a JSON %s", strings.TrimSpace("the value "+wrong.Field), wrong.Value)
	} else if err != nil {
		return badInput("%s: %s", source, strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}

// repeatsKey reads one valid value, or up to a key that its object already has. Case does not count, since it
// does not to encoding/json.
func repeatsKey(tokens *json.Decoder) bool {
	first, _ := tokens.Token()
	if first != json.Delim('{') && first != json.Delim('[') {
		return false
	}
	for seen := map[string]bool{}; tokens.More(); {
		if first == json.Delim('{') {
			key, _ := tokens.Token()
			folded := strings.ToLower(strings.ToUpper(fmt.Sprint(key))) // both ways, for letters such as ſ
			if seen[folded] {
				return true
			}
			seen[folded] = true
		}
		if repeatsKey(tokens) {
			return true
		}
	}
	_, _ = tokens.Token()
	return false
}

// untypedValue is a value from the command line, whose type only a schema can tell.
type untypedValue string

// parseArgs reads FIELD=VALUE words, or one word that is JSON or @FILE.
func (in *Invocation) parseArgs(words []string) (args any, err error) {
	if i := slices.IndexFunc(words, func(w string) bool { return !utf8.ValidString(w) }); i >= 0 {
		return nil, badInput("%+q is not UTF-8 text", words[i])
	}
	if len(words) == 1 {
		if strings.HasPrefix(words[0], `"`) {
			err := decodeJSON("the argument", []byte(words[0]), &args)
			return args, err
		}
		if path, ok := strings.CutPrefix(words[0], "@"); ok {
			text, err := in.readText(path)
			if err == nil {
				err = decodeJSON(path, text, &args)
			}
			return args, err
		}
		if !strings.Contains(words[0], "=") || strings.IndexAny(words[0], "{[") == 0 {
			return untypedValue(words[0]), nil
		}
	}
	fields := map[string]any{}
	for _, w := range words {
		path, value, ok := strings.Cut(w, "=")
		if !ok {
			return nil, badInput("%q should be FIELD=VALUE", w)
		}
		if !setField(fields, path, untypedValue(value)) {
			return nil, badInput("%s is given twice", path)
		}
	}
	if len(fields) == 0 {
		return nil, nil
	}
	return fields, nil
}

// setField follows the dots of a path such as card.number. It reports false if something is already there.
func setField(fields map[string]any, path string, value untypedValue) bool {
	name, rest, nested := strings.Cut(path, ".")
	existing, taken := fields[name]
	if !nested {
		fields[name] = value
		return !taken
	}
	if !taken {
		existing = map[string]any{}
		fields[name] = existing
	}
	inner, ok := existing.(map[string]any)
	return ok && setField(inner, rest, value)
}
