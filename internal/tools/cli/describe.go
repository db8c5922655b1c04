package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/app"
)

func describeCommand() *cobra.Command {
	var typeScript bool
	cmd := Online(&cobra.Command{
		Use:     "describe CHAIN [CALL | QUERY | EVENT]",
		Short:   "List a chain's calls, queries and events, or explain one",
		Example: "  harborline describe exchange\n  harborline describe exchange order\n  harborline describe exchange --typescript > exchange.ts",
		Args:    cobra.RangeArgs(1, 2),
	}, func(in *Invocation, args []string) error {
		if err := in.describe(args[0]); err != nil {
			return err
		}
		d := *in.described[args[0]]
		drop, write := builtIn, writeSummary
		if len(args) == 2 {
			drop, write = func(m app.Method) bool { return m.Name != args[1] }, writeDetails
		}
		all := methodNames(slices.Concat(d.Calls, d.Queries))
		d.Calls, d.Queries = slices.DeleteFunc(d.Calls, drop), slices.DeleteFunc(d.Queries, drop)
		d.Scheduled = slices.DeleteFunc(d.Scheduled, drop)
		d.Events = slices.DeleteFunc(d.Events, func(e app.Announcement) bool { return len(args) == 2 && e.Name != args[1] })
		if len(args) == 2 && len(d.Calls)+len(d.Queries)+len(d.Scheduled)+len(d.Events) == 0 {
			return badInput("%s has no %q; it has %s", args[0], args[1], someOf(all))
		}
		return in.Print(d, func(w io.Writer) {
			if typeScript {
				id, _ := in.client.Network().ChainNamed(args[0])
				writeTypeScript(w, args[0], id, &d)
				return
			}
			fmt.Fprintf(w, "%s runs %s, version %d.\n", args[0], safe(d.Name), d.Version)
			for _, m := range d.Calls {
				write(w, "call", m)
			}
			for _, m := range d.Queries {
				write(w, "query", m)
			}
			for _, m := range d.Scheduled {
				write(w, "scheduled", m)
			}
			for _, e := range d.Events {
				writeSummary(w, "event", app.Method{Name: e.Name, Doc: e.Doc, Args: e.Data})
				if len(args) == 2 {
					writeFields(w, "has", "", e.Data)
				}
			}
		})
	})
	cmd.Flags().BoolVar(&typeScript, "typescript", false, "write a module with their types, for the TypeScript client")
	return cmd
}

func writeSummary(w io.Writer, kind string, m app.Method) {
	fmt.Fprintf(w, "\n%s\n    %s\n", signature(m.Args, kind, m.Name), safe(m.Doc))
	for _, message := range m.Receives {
		fmt.Fprintf(w, "    %s: %s\n", signature(message.Data, "receives"), safe(message.Doc))
	}
	for _, message := range m.Sends {
		fmt.Fprintf(w, "    %s: %s\n", signature(message.Data, "sends"), safe(message.Doc))
	}
}

// signature is some words, and then a schema's fields.
func signature(schema *app.Schema, line ...string) string {
	if schema = cmp.Or(schema, &app.Schema{}); schema.Type != "object" {
		line = append(line, strings.ToUpper(typeName(schema)))
	} else {
		for _, name := range slices.Sorted(maps.Keys(schema.Properties)) {
			field := name + "=" + strings.ToUpper(typeName(schema.Properties[name]))
			if !slices.Contains(schema.Required, name) {
				field = "[" + field + "]"
			}
			line = append(line, field)
		}
	}
	return safe(strings.Join(line, " "))
}

func writeDetails(w io.Writer, kind string, m app.Method) {
	writeSummary(w, kind, m)
	writeFields(w, "takes", "", m.Args)
	writeFields(w, "returns", "", m.Result)
}

// writeFields writes a line for each value in a schema that has no fields itself, or has a description.
func writeFields(w io.Writer, verb, path string, schema *app.Schema) {
	if schema == nil {
		return
	}
	if inner := cmp.Or(schema.Items, schema.Values); schema.Description != "" ||
		(inner == nil && schema.Type != "object") {
		line := fmt.Sprintf("  %-8s %-24s %-8s %s", verb, path, typeName(schema), schema.Description)
		fmt.Fprintln(w, strings.TrimRight(safe(line), " "))
	}
	writeFields(w, verb, path+"[]", schema.Items)
	writeFields(w, verb, path+".*", schema.Values)
	for _, name := range slices.Sorted(maps.Keys(schema.Properties)) {
		writeFields(w, verb, strings.TrimPrefix(path+"."+name, "."), schema.Properties[name])
	}
}

func typeName(schema *app.Schema) string {
	schema = cmp.Or(schema, &app.Schema{})
	return cmp.Or(schema.Format, schema.Type, "any")
}
