// Package tomlfile reads the TOML files that people write, with errors that name the file, the line, the key and
// the fix.
package tomlfile

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"harborline.example/harborline/internal/base/textfile"
)

// Read decodes a file over v. A key that v lacks is an error.
func Read(path string, v any) error {
	data, err := textfile.Read(path)
	if err != nil {
		return err
	}
	return Decode(path, data, v)
}

// Decode is Read for a file that is already in memory.
func Decode(path string, data []byte, v any) error {
	data, err := io.ReadAll(textfile.NewReader(bytes.NewReader(data)))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		_, known := find(reflect.TypeOf(v), first.Key())
		return fmt.Errorf("%s:%d: unknown key %q: its table takes %s", path, line, strings.Join(first.Key(), "."),
			strings.Join(slices.Sorted(maps.Keys(known)), ", "))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		lines := strings.Split(string(data), "\n")
		faulty := lines[min(max(line, 1), len(lines))-1]
		problem := withWholeCharacter(strings.TrimPrefix(invalid.Error(), "toml: "), faulty[min(max(column, 1)-1, len(faulty)):])
		if t, _ := find(reflect.TypeOf(v), invalid.Key()); wanted(t) != "" && strings.Contains(problem, "cannot ") {
			problem = "give " + wanted(t)
		}
		if key := invalid.Key(); len(key) > 0 {
			problem = strings.Join(key, ".") + ": " + problem
		}
		return fmt.Errorf("%s:%d: %s\n    %s", path, line, problem, strings.TrimSpace(faulty))
	}
	if err == nil {
		var tree any
		if err = toml.Unmarshal(data, &tree); err == nil {
			err = checkSpellings(tree)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// withWholeCharacter mends a problem with the character that begins some text. The decoder names at most its first byte.
func withWholeCharacter(problem, text string) string {
	r, size := utf8.DecodeRuneInString(text)
	if size < 2 {
		return problem
	}
	whole := fmt.Sprintf("%#U", r)
	if unicode.IsSpace(r) {
		whole += ", which only looks like a space"
	}
	if first := fmt.Sprintf("%#U", rune(text[0])); strings.Contains(problem, first) {
		return strings.Replace(problem, first, whole, 1)
	}
	return problem + ", at " + whole
}

// checkSpellings refuses a table with two keys that differ only in case. The decoder matches a field in any case, so the
// later would replace the earlier.
func checkSpellings(value any) error {
	items, _ := value.([]any)
	table, _ := value.(map[string]any)
	seen := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, twice := seen[strings.ToLower(key)]; twice {
			return fmt.Errorf("%q and %q are one key: write it in one way", other, key)
		}
		seen[strings.ToLower(key)], items = key, append(items, table[key])
	}
	for _, item := range items {
		if err := checkSpellings(item); err != nil {
			return err
		}
	}
	return nil
}

// find returns the type of a key under t, or nil, and the keys of the last table on the way.
func find(t reflect.Type, key toml.Key) (_ reflect.Type, table map[string]reflect.Type) {
	for _, name := range key {
		for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
			t = t.Elem()
		}
		if t.Kind() != reflect.Struct {
			return nil, table
		}
		table = map[string]reflect.Type{}
		for _, field := range reflect.VisibleFields(t) {
			if tag, _, _ := strings.Cut(field.Tag.Get("toml"), ","); tag != "" && tag != "-" {
				table[tag] = field.Type
			}
		}
		if t = table[name]; t == nil {
			break
		}
	}
	return t, table
}

// wanted says how a value of a type is written, if there is one way.
func wanted(t reflect.Type) string {
	if t == nil {
		return ""
	}
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.String, reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "text in quotes"
	case t.Kind() == reflect.Bool:
		return "true or false, without quotes"
	case zero.CanUint():
		return fmt.Sprintf("a whole number from 0 to %d, without quotes", uint64(1)<<min(t.Bits(), 63)-1)
	case zero.CanInt():
		return "a whole number, without quotes"
	case zero.CanFloat():
		return "a number, without quotes"
	case t.Kind() == reflect.Slice && wanted(t.Elem()) != "":
		return "a list in square brackets, each item " + wanted(t.Elem())
	}
	return ""
}
