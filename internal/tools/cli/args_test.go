package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/testing/sim"
)

type everything struct {
	To    app.Account   `json:"to,omitempty"`
	Via   []app.ChainID `json:"via"`
	Big   uint64        `json:"big,omitempty"`
	Small int8          `json:"small,omitempty"`
	Quote uint16        `json:"quote,string,omitempty"`
	Flag  bool          `json:"flag,omitempty"`
	Share float64       `json:"share,omitempty"`
	Text  string        `json:"text,omitempty"`
	Data  []byte        `json:"data"`
	Tags  map[string]int
	Free  any `json:"free"`
}

func encode(value any) (string, error) {
	a := app.New("a", 1)
	app.Call(a, "c", "", func(*app.Context, everything) (app.None, error) { return app.None{}, nil })
	keys := &keyring{byName: map[string]*keyEntry{"bob": {Account: client.PublicKey{0xb0}}}}
	chain := func(name string) (client.ChainID, error) {
		if name != "points" {
			return 0, errors.New("no such chain")
		}
		return 4, nil
	}
	data, err := names{keys.account, chain}.encodeArgs(a.Describe().Calls[0].Args, value)
	return string(data), err
}

func TestWordsTakeTheirTypesFromTheSchema(t *testing.T) {
	for words, want := range map[string]string{
		``:                            `{}`,
		`to=bob`:                      `{"to":"b0` + strings.Repeat("0", 62) + `"}`,
		`via=["points",2]`:            `{"via":[4,2]}`,
		`big=18446744073709551615`:    `{"big":18446744073709551615}`,
		`small=-128 quote=010`:        `{"quote":"10","small":-128}`,
		`text=12 flag=true share=0.5`: `{"flag":true,"share":0.5,"text":"12"}`,
		`text=a=<b> data=aGk=`:        `{"data":"aGk=","text":"a=<b>"}`,
		`Tags.a=1 Tags.b=2`:           `{"Tags":{"a":1,"b":2}}`,
		`free=[1,null]`:               `{"free":[1,null]}`,
		`free=plain`:                  `{"free":"plain"}`,
		`{"big":9007199254740993}`:    `{"big":9007199254740993}`,

		`{"text":"\ud83d\ude00\\ud800"}`: `{"text":"😀\\ud800"}`,

		"text=caf\xe9":            "not UTF-8",
		`{"text":"\ud800"}`:       "half of a character",
		`{"text":"\ude00\ud83d"}`: "half of a character",
		`free={"pay":1,"pay":2}`:  "given twice",
		`free={"pay":1`:           "not valid JSON",
		`big=-1`:                  "big must be a whole number",
		`big=1,000`:               "big must be a whole number",
		`big=1e3`:                 "big must be a whole number",
		`big=`:                    "big must be a whole number",
		`small=128`:               "fits int8",
		`quote=70000`:             "fits uint16",
		`flag=yes`:                "true or false",
		`share=NaN`:               "must be a number",
		`data=*`:                  "base64",
		`to=rob`:                  "known name (bob)",
		`via=["pints"]`:           "via[0]: no such chain",
		`via=[1,`:                 "not valid JSON",
		`via=points`:              "via must be a list",
		`bgi=1`:                   `no field "bgi"; there are Tags, big`,
		`big=1 big=2`:             "given twice",
		`Tags=1 Tags.a=1`:         "given twice",
		`big=1 2`:                 "should be FIELD=VALUE",
		`bob`:                     "must be FIELD=VALUE pairs",
		`{"text":12}`:             "text must be text",
		`{"big":null}`:            "not null",
		`{"big":1,"big":2}`:       "given twice",
		`{"Tags":{"a":1,"a":2}}`:  "given twice",
	} {
		value, err := new(Invocation).parseArgs(strings.Fields(words))
		got := ""
		if err == nil {
			got, err = encode(value)
		}
		if strings.HasPrefix(want, "{") {
			require.Equal(t, []any{want, nil}, []any{got, err}, words)
		} else {
			require.ErrorContains(t, err, want, words)
		}
	}
}

func TestBundleFilesMeanOneThingOrAreRefused(t *testing.T) {
	read := func(path, text string) (string, error) {
		newUser(t).write(path, text)
		data, err := (&Invocation{cmd: showCommand()}).readText(path)
		if err != nil {
			return "", err
		}
		file, err := parseBundleFile(path, data)
		if err != nil {
			return "", err
		}
		return encode(file.Legs[0].Args)
	}
	const leg = "[[legs]]\nchain = 'a'\ncall = 'c'\n"
	for _, good := range [][2]string{
		{"b.toml", leg + "args.big = 1_000"},
		{"b.toml", leg + "args.big = 1000 # 0.12345678901234567890"},
		{"b.toml", "\ufeff" + strings.ReplaceAll(leg, "\n", "\r\n") + "args = { big = '1000' }"},
		{"b.txt", "\xff\xfe" + strings.Join(strings.Split(leg+"args.big = 1000", ""), "\x00") + "\x00"},
		{"b", ` {"legs": [{"chain": "a", "call": "c", "args": {"big": 1000}}]}`},
	} {
		got, err := read(good[0], good[1])
		require.Equal(t, []any{`{"big":1000}`, nil}, []any{got, err}, good[1])
	}
	for _, bad := range [][3]string{
		{"b.toml", "", "has 0 legs"},
		{"b.toml", leg + strings.Replace(leg, "legs", "Legs", 1), `"Legs" and "legs" are one key`},
		{"b.toml", leg + "args.big = 1\nArgs.big = 5000", `"Args" and "args" are one key`},
		{"b.toml", leg + "args.free = 9007199254740993.0", "loses digits"},
		{"b.toml", leg + "args = { free = [{ a = 1.000_000_000_000_000_000_1 }] }", "b.toml:4: 1.000_000_000_000_000_000_1 loses digits"},
		{"b.toml", leg + "args.share = 1e-400", "loses digits"},
		{"b.toml", leg + "signer = ''", "a signer is empty"},
		{"b.json", `{"legs": [{"chain": "a", "call": "c", "signer": null}]}`, "a signer is empty"},
		{"b.toml", leg + "signer = {}", "b.toml:4: legs.signer: give text in quotes"},
		{"b.toml", "signer = {}\n" + leg, "b.toml:1: signer: give text in quotes"},
		{"b.toml", leg + "[legs.signer]", "b.toml:4"},
		{"b.toml", leg + "signer = 12", "give text in quotes"},
		{"b.toml", "[legs]\nchain = 'a'\ncall = 'c'\nSigner = ''", "a signer is empty"},
		{"b.toml", leg + "[signer]", "b.toml:4"},
		{"b.toml", "decider = ''\n" + leg, "a decider is empty"},
		{"b.json", `{"decider": null, "legs": [{"chain": "a", "call": "c"}]}`, "a decider is empty"},
		{"b.toml", strings.Repeat(leg, 9), "has 9 legs"},
		{"b.toml", leg + "args.big = 1.000", "not 1.0"},
		{"b.toml", leg + "args.text = 2030-01-01", "must be text"},
		{"b.toml", leg + "decider = 'a'", `b.toml:4: unknown key "legs.decider"`},
		{"b.toml", leg + "memo = 'caf\xe9'", "not UTF-8"},
		{"b.toml", "[[legs]]\nchain = 'a'", "leg 1 needs a chain and a call"},
		{"b.json", "{\"signer\": \"a\",\n\"Signer\": \"b\"}", "b.json:2: this key is given twice"},
		{"b.json", "{\n\"legs\": [],}", "b.json:2: not valid JSON"},
		{"b.json", `{"legs": {}}`, "legs cannot be a JSON object"},
		{"b.json", `{} {}`, "not valid JSON"},
	} {
		_, err := read(bad[0], bad[1])
		require.ErrorContains(t, err, bad[2])
		require.Equal(t, exitBadInput, failureOf(err).exit)
	}
}

func TestAnEmptyFlagDoesNotStandForItsDefault(t *testing.T) {
	for _, flag := range []string{"from", "out"} {
		in := &Invocation{cmd: bundleCommand()}
		require.NoError(t, in.refuseEmpty("from", "out"))
		require.NoError(t, in.cmd.Flags().Set(flag, ""))
		require.ErrorContains(t, new(building).run(in, new(bundleFile)), "--"+flag+" is empty")
	}
}

func TestAnErrorOfSendingSaysWhetherItMayStillCommit(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	network := sim.NewNetwork(sim.SmallShape)
	s, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1"}}}, client.GenerateKey())
	require.NoError(t, err)
	for exit, e := range map[int]*client.Error{exitRefused: {Refused: true}, exitDeclined: {Declined: true}, exitUnknown: {}} {
		f := failureOf(sendFailure(s, e))
		require.Equal(t, exit, f.exit)
		require.Equal(t, exit == exitRefused, strings.Contains(f.Message, "building it again is safe"))
		if exit != exitRefused {
			require.FileExists(t, f.File)
		}
	}
}

func TestKeysAreNotSaidToStayWhileTheirChangeCanCommit(t *testing.T) {
	for _, c := range []struct{ a, b, want int }{
		{exitRefused, exitAborted, exitFailed}, {exitRefused, exitDeclined, exitDeclined},
		{exitDeclined, exitUnknown, exitUnknown}, {exitUnknown, exitDeclined, exitUnknown},
	} {
		f := failureOf(leftOut{"a": &failure{exit: c.a}, "b": &failure{exit: c.b}}.failure())
		require.Equal(t, c.want, f.exit)
		require.Equal(t, c.want == exitFailed, strings.Contains(f.Message, "stay as they are"))
	}
}
