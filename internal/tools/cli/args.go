package cli

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
)

// names turns what people write into what chains read.
type names struct {
	account func(string) (client.PublicKey, error)
	chain   func(string) (client.ChainID, error)
}

// encodeArgs holds a value from a file or the command line to a schema, and returns its JSON.
func (n names) encodeArgs(schema *app.Schema, value any) (json.RawMessage, error) {
	if value == nil {
		if schema != nil && schema.Type != "" && schema.Type != "object" {
			return nil, badInput("it takes %s", kindOf(schema))
		}
		value = map[string]any{}
	}
	value, err := n.conform("", schema, value)
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	if err := encodeJSON(&data, value); err != nil {
		return nil, badInput("%w", err)
	}
	return bytes.TrimSpace(data.Bytes()), nil
}

func (n names) conform(path string, schema *app.Schema, value any) (any, error) {
	schema = cmp.Or(schema, &app.Schema{})
	if w, ok := value.(untypedValue); ok {
		if value = string(w); schema.Type == "object" || schema.Type == "array" || schema.Type == "" {
			if err := decodeJSON(cmp.Or(path, "the arguments"), []byte(w), &value); err != nil {
				if strings.IndexAny(string(w), `{["`) == 0 {
					return nil, err
				}
			}
		}
	}
	switch typed := value.(type) {
	case map[string]any:
		if schema.Type == "object" || schema.Type == "" {
			return n.conformObject(path, schema, typed)
		}
	case []any:
		if schema.Type == "array" || schema.Type == "" {
			return n.conformList(path, schema, typed)
		}
	default:
		if fitted, err := n.conformScalar(schema, value); err != nil {
			return nil, fmt.Errorf("%s: %w", cmp.Or(path, "the argument"), err)
		} else if fitted != nil || schema.Type == "" {
			return fitted, nil
		}
	}
	shown, _ := json.Marshal(value)
	if _, float := value.(float64); float && !bytes.ContainsAny(shown, ".e") {
		shown = fmt.Appendf(nil, "%.1f", value)
	}
	return nil, badInput("%s must be %s, not %.80s", cmp.Or(path, "the arguments"), kindOf(schema), shown)
}

func (n names) conformObject(path string, schema *app.Schema, fields map[string]any) (_ any, err error) {
	out := make(map[string]any, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		inner := strings.TrimPrefix(path+"."+name, ".")
		field := cmp.Or(schema.Properties[name], schema.Values)
		if field == nil && schema.Type != "" {
			return nil, badInput("there is no field %q; there are %s",
				inner, someOf(slices.Sorted(maps.Keys(schema.Properties))))
		}
		if out[name], err = n.conform(inner, field, fields[name]); err != nil {
			return nil, err
		}
	}
	for _, name := range schema.Required { // the chain would take it for zero, such as market 0
		if _, given := fields[name]; !given {
			return nil, badInput("the field %q is missing", strings.TrimPrefix(path+"."+name, "."))
		}
	}
	return out, nil
}

func (n names) conformList(path string, schema *app.Schema, items []any) (_ any, err error) {
	out := make([]any, len(items))
	for i := 0; i < len(items) && err == nil; i++ {
		out[i], err = n.conform(fmt.Sprintf("%s[%d]", path, i), schema.Items, items[i])
	}
	return out, err
}

// conformScalar returns nil for a value that does not fit. A number or a truth value may be written as a string,
// which TOML needs past 63 bits. Nothing else is converted: 1.0 is no integer, and 12 is no text.
func (n names) conformScalar(schema *app.Schema, value any) (any, error) {
	text, isText := value.(string)
	switch value.(type) {
	case json.Number, int64, bool:
		text = fmt.Sprint(value)
	case float64:
		if schema.Type == "number" {
			return value, nil
		}
	}
	switch integer := fitInteger(schema.Format, text); {
	case schema.Type == "":
		return value, nil
	case schema.Format == "account" && isText:
		return n.account(text)
	case schema.Format == "chain" && isText && integer == "":
		return n.chain(text)
	case schema.Type == "integer" && integer != "":
		return integer, nil
	case schema.Type == "string" && integer != "":
		return integer.String(), nil
	case schema.Type == "boolean" && (text == "true" || text == "false"):
		return text == "true", nil
	case schema.Type == "number" && json.Unmarshal([]byte(text), new(float64)) == nil && text != "null":
		return json.Number(strings.TrimSpace(text)), nil
	case schema.Format == "base64" && isText:
		if _, err := base64.StdEncoding.DecodeString(text); err == nil {
			return text, nil
		}
	case schema.Type == "string" && isText && !strings.Contains(schema.Format, "int"):
		return text, nil
	}
	return nil, nil
}

// fitInteger returns text as a number if it is decimal and in the range of the format, such as "uint8".
func fitInteger(format, text string) json.Number {
	if format == "chain" {
		format = "uint32"
	}
	if x, ok := new(big.Int).SetString(text, 10); ok && format == "bigint" {
		return json.Number(x.String())
	}
	sign, size, ok := strings.Cut(format, "int")
	bits, _ := strconv.Atoi(size)
	bits = cmp.Or(bits, 64)
	if x, err := strconv.ParseUint(text, 10, bits); ok && sign == "u" && err == nil {
		return json.Number(strconv.FormatUint(x, 10))
	}
	if x, err := strconv.ParseInt(text, 10, bits); ok && sign == "" && err == nil {
		return json.Number(strconv.FormatInt(x, 10))
	}
	return ""
}

// kindOf says what a schema takes.
func kindOf(schema *app.Schema) string {
	switch {
	case schema.Format == "account":
		return "an account's name, or its 64 hex digits in quotes"
	case schema.Format == "chain":
		return "a chain's name or number"
	case schema.Format == "base64":
		return "base64 text"
	case strings.Contains(schema.Format, "int"):
		return "a whole number in plain digits that fits " + safe(schema.Format)
	}
	return cmp.Or(map[string]string{
		"object": "FIELD=VALUE pairs or an object", "array": "a list", "boolean": "true or false",
		"number": "a number", "string": "text",
	}[schema.Type], "a value")
}

func (in *Invocation) names() names { return names{in.keys.account, in.chainID} }

// describe asks, in one read, for the descriptions that are still missing.
func (in *Invocation) describe(chains ...string) error {
	var missing []string
	for _, chain := range chains {
		if err := in.checkChain(chain); err != nil {
			return err
		}
		if in.described[chain] == nil && !slices.Contains(missing, chain) {
			missing = append(missing, chain)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	descriptions, err := in.reader().Describe(in.ctx, missing...)
	for i := range descriptions {
		d := &descriptions[i]
		for _, common := range []app.Description{app.DescribeKeys(), app.DescribeAnswers()} {
			d.Calls, d.Queries = append(d.Calls, common.Calls...), append(d.Queries, common.Queries...)
		}
		in.described[missing[i]] = d
	}
	return err
}

// argsFor finds a method among a chain's calls or queries, and encodes its arguments.
func (in *Invocation) argsFor(chain, name string, methods []app.Method, value any) (json.RawMessage, error) {
	at := slices.IndexFunc(methods, func(m app.Method) bool { return m.Name == name })
	if at < 0 {
		d := in.described[chain]
		return nil, badInput("%s has no %q here. Its calls are %s; its queries, for read, are %s",
			chain, name, someOf(methodNames(d.Calls)), someOf(methodNames(d.Queries)))
	}
	schema := methods[at].Args
	if name == app.AnswerCall {
		schema = withQuerysArgs(schema, in.described[chain].Queries, value)
	}
	args, err := in.names().encodeArgs(schema, value)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", chain, name, err)
	}
	return args, nil
}

// withQuerysArgs narrows the schema of a question to the query that it names, so that names count in that one's arguments too.
func withQuerysArgs(question *app.Schema, queries []app.Method, value any) *app.Schema {
	fields, _ := value.(map[string]any)
	at := slices.IndexFunc(queries, func(m app.Method) bool { return m.Name == fmt.Sprint(fields["query"]) })
	if at < 0 || queries[at].Args == nil {
		return question
	}
	narrowed := *question
	narrowed.Properties = maps.Clone(question.Properties)
	narrowed.Properties["args"] = queries[at].Args
	return &narrowed
}

// builtIn reports whether every chain has the method.
func builtIn(m app.Method) bool {
	return slices.Contains([]string{app.DescribeQuery, app.TryQuery, app.KeysQuery, app.SetKeysCall, app.AnswerCall, app.StoredQuery}, m.Name)
}

func methodNames(methods []app.Method) (list []string) {
	for _, m := range methods {
		if !builtIn(m) {
			list = append(list, m.Name)
		}
	}
	return list
}
