package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
)

// A description is its chain's own text, and here becomes code. So each name is a quoted string, and no comment can end early.

const typeScriptHelpers = `
/** A leg for a draft. Spread it to add a signer, an account or further calls. */
export const call = <M extends keyof Calls & string>(method: M, args: Calls[M]["args"]) => ({ chain, method, args });

/** A question for Client.read. */
export const query = <Q extends keyof Queries & string>(name: Q, args: Queries[Q]["args"]) => ({ chain, name, args });

/** Asks one question of final state. It throws if the chain refuses it, with the reason as the error's cause. */
export async function read<Q extends keyof Queries & string>(client: Client, name: Q, args: Queries[Q]["args"]) {
  const [reading] = (await client.read([query(name, args)])).readings;
  if (reading?.reason) throw new Error(chain + " refused " + name + ": " + reading.reason.code, { cause: reading.reason });
  return reading?.result as Queries[Q]["result"];
}

/** The result of this chain's leg, if that has made this one call and the outcome has the chain's word. A lookup's does not tell the calls. */
export function resultOf<M extends keyof Calls & string>(outcome: Outcome, method: M) {
  const leg = outcome.legs.find((one) => one.chain === chain && (one.method ?? method) === method && !("furtherCalls" in one));
  return leg?.result as Calls[M]["result"] | undefined;
}

/** This chain's events in an outcome. It may also emit events that it does not describe. */
export const eventsOf = (outcome: Outcome | ChainOutcome) =>
  ("legs" in outcome ? outcome.legs : [outcome]).flatMap((one) => (one.chain === chain ? (one.events as Event[]) : []));
`

func writeTypeScript(w io.Writer, chain string, id client.ChainID, d *app.Description) {
	fmt.Fprintf(w, "// Made by \"harborline describe --typescript\" from version %d of %s. Do not edit it.\n\n", d.Version, quoted(d.Name))
	fmt.Fprint(w, "import type { ChainOutcome, Client, Outcome } from \"@harborline/client\";\n\n")
	fmt.Fprintf(w, "export const chain = %s;\n/** Its number in this network, as other chains' arguments name it. */\nexport const id = %d;\n", quoted(chain), id)
	writeMethodTypes(w, "Calls", d.Calls)
	writeMethodTypes(w, "Queries", d.Queries)
	fmt.Fprint(w, "\nexport type Event =\n")
	for _, e := range d.Events {
		fmt.Fprintf(w, "%s  | { name: %s; data: %s }\n", comment(e.Doc, "  "), quoted(e.Name), typeScriptOf(e.Data, "  ", true))
	}
	fmt.Fprint(w, "  | never;\n", typeScriptHelpers)
}

func writeMethodTypes(w io.Writer, name string, methods []app.Method) {
	fmt.Fprintf(w, "\nexport interface %s {\n", name)
	for _, m := range methods {
		fmt.Fprintf(w, "%s  %s: {\n    args: %s;\n    result: %s;\n  };\n",
			comment(m.Doc, "  "), quoted(m.Name), typeScriptOf(m.Args, "    ", false), typeScriptOf(m.Result, "    ", true))
	}
	fmt.Fprint(w, "}\n")
}

func quoted(text string) string {
	data, _ := json.Marshal(text) // no string fails
	return string(data)
}

func comment(text, indent string) string {
	if text == "" {
		return ""
	}
	return indent + "/** " + strings.ReplaceAll(safe(text), "*/", "* /") + " */\n"
}

// typeScriptOf gives the type of a schema's values. Those that a chain has written have null for a pointer, a list or a map that is nil.
func typeScriptOf(s *app.Schema, indent string, written bool) string {
	s = cmp.Or(s, &app.Schema{})
	text := typeWithoutNull(s, indent, written)
	if written && (s.Nullable || s.Format == "base64" || s.Type == "array" || s.Values != nil) {
		text += " | null"
	}
	return text
}

func typeWithoutNull(s *app.Schema, indent string, written bool) string {
	switch {
	case s.Type == "integer" && slices.Contains([]string{"chain", "int8", "int16", "int32", "uint8", "uint16", "uint32"}, s.Format):
		return "number"
	case s.Type == "integer":
		return "number | bigint"
	case s.Type == "string" && s.Format == "base64" && !written:
		return "string | Uint8Array"
	case s.Type == "string", s.Type == "number", s.Type == "boolean":
		return s.Type
	case s.Type == "array":
		return "Array<" + typeScriptOf(s.Items, indent, written) + ">"
	case s.Type == "object" && s.Values != nil:
		return "Record<string, " + typeScriptOf(s.Values, indent, written) + ">"
	case s.Type == "object" && len(s.Properties) == 0:
		return "Record<string, never>"
	case s.Type == "object":
		return fieldTypes(s, indent, written)
	}
	return "unknown"
}

func fieldTypes(s *app.Schema, indent string, written bool) string {
	var text strings.Builder
	inner := indent + "  "
	for _, name := range slices.Sorted(maps.Keys(s.Properties)) {
		field, optional := cmp.Or(s.Properties[name], &app.Schema{}), "?"
		if slices.Contains(s.Required, name) {
			optional = ""
		}
		fmt.Fprintf(&text, "%s%s%s%s: %s;\n", comment(field.Description, inner), inner, quoted(name), optional, typeScriptOf(field, inner, written))
	}
	return "{\n" + text.String() + indent + "}"
}
