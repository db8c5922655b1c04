package appjson

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
)

const goldenFile = "testdata/legacy.golden"

// goldenLine has an input, and its refusal or the value as it is written again.
func goldenLine(input string, decode func([]byte, any) error, encode func(any) ([]byte, error)) string {
	var value everything
	if err := decode([]byte(input), &value); err != nil {
		return fmt.Sprintf("%+q\trefused: %v\n", input, err)
	}
	output, _ := encode(&value)
	return fmt.Sprintf("%+q\t%+q\n", input, output)
}

func TestLegacyModeAndEncodeArePinned(t *testing.T) {
	golden, err := os.ReadFile(goldenFile)
	require.NoError(t, err)
	require.NotEmpty(t, golden)
	for line := range strings.Lines(string(golden)) {
		quoted, _, _ := strings.Cut(line, "\t")
		input, err := strconv.Unquote(quoted)
		require.NoError(t, err)
		require.Equal(t, line, goldenLine(input, Legacy.Decode, Encode))
	}
}

func TestStrictModeRefusesWhatCouldBeReadInTwoWays(t *testing.T) {
	many := `"1":1,"2":1,"3":1,"4":1,"5":1,"6":1,"7":1,"8":1,"9":1`
	for input, want := range map[string]string{
		`{"amount":1,"Amount":9}`:              `unknown field "Amount": did you mean "amount"?`,
		`{"Ké":1}`:                             `unknown field "Ké": did you mean "ké"?`,
		`{"amount":1,"amount":9}`:              `the name "amount" is repeated`,
		`{"amount":1,"\u0061mount":9}`:         `the name "amount" is repeated`,
		`{"any":[{"a":{},"a":2}]}`:             `the name "a" is repeated`,
		`{"uints":{` + many + `,"3":2}}`:       `the name "3" is repeated`,
		`{"words":{"a":true,"A":false}}`:       `the name "A" is repeated`,
		`{"message":{"a":1,"a":2}}`:            `the name "a" is repeated`,
		`{"raw":[{"amount":1,"Amount":9}]}`:    `the name "AMOUNT" is repeated in another case`,
		`{"ints":{"01":[]}}`:                   `field "ints" has the wrong type or is out of range`,
		`{"ints":{"+1":[]}}`:                   `field "ints" has the wrong type or is out of range`,
		`{"ints":{"-0":[]}}`:                   `field "ints" has the wrong type or is out of range`,
		`{"pair":[1,2,3]}`:                     `field "pair" must have 2 items`,
		`{"pair":[1]}`:                         `field "pair" must have 2 items`,
		`{"amount":null}`:                      `field "amount" has the wrong type or is out of range`,
		`{"word":null}`:                        `field "word" has the wrong type or is out of range`,
		`{"next":{"parts":[{"byte":1},null]}}`: `field "next.parts" has the wrong type or is out of range`,
		`{"text":"\ud800"}`:                    "a string is not valid Unicode",
		"{\"text\":\"\xff\"}":                  "a string is not valid Unicode",
		`{"qint":"010"}`:                       `field "qint" is not in the form that it takes`,
		`{"qint":"null"}`:                      `field "qint" is not in the form that it takes`,
		`{"qfloat":"0x1p2"}`:                   `field "qfloat" is not in the form that it takes`,
		`{"bytes":"AQJ="}`:                     `field "bytes" is not in the form that it takes`,
		`{"bytes":"AQ\nI="}`:                   `field "bytes" is not in the form that it takes`,
		`{"any":` + nest(MaxDepth) + `}`:       "objects and arrays are nested more than 128 deep",
	} {
		require.NoError(t, Legacy.Decode([]byte(input), new(everything)), input)
		require.EqualError(t, Strict.Decode([]byte(input), new(everything)), want, input)
	}
}

func nest(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestStrictRefusalsHaveNoGoNames(t *testing.T) {
	for input, want := range map[string]string{
		`{"text":1}`:              `field "text" has the wrong type or is out of range`,
		`{"next":{"deep":-1}}`:    `field "next.deep" has the wrong type or is out of range`,
		`{"nested":1}`:            `field "nested" is not in the form that it takes`,
		`{"word":"bad"}`:          `field "word" is not in the form that it takes`,
		`{"qint":""}`:             `field "qint" is not in the form that it takes`,
		`{"qint":1}`:              `field "qint" has the wrong type or is out of range`,
		`{"\ud83e\udee9\n":1}`:    `unknown field "\U0001fae9\n"`, // printable only since Unicode 16
		`{"text":1,"amount":"1"}`: `field "text" has the wrong type or is out of range`,
		`[]`:                      "the value has the wrong type or is out of range",
		`{} {}`:                   "there is more after the JSON value",
		`{"text":1,}`:             "not valid JSON",
		"\ufeff{}":                "not valid JSON",
		` `:                       "not valid JSON",
	} {
		require.EqualError(t, Strict.Decode([]byte(input), new(everything)), want, input)
	}
}

func TestStrictModeTakesEveryKindOfType(t *testing.T) {
	input := `{"byte":1,"text":"é\u003c\n","deep":2,"Tie":3,"Once":4,"Seen":5,"amount":18446744073709551615,"AMOUNT":6,` +
		`"-":7,"flag":true,"raw":{"a":[1]},"float":1e-7,"number":1.50,"message":[{"a":1}],` +
		`"time":"2020-01-02T03:04:05Z","big":123456789012345678901234567890,"bytes":"AQI=","pair":[1,2],"parts":[],` +
		`"any":{"A":[null,true,"x",0.5],"a":` + nest(MaxDepth-2) + `},"names":{"A":null,"a":null},"ints":{"-1":null},` +
		`"times":{"2020-01-02T03:04:05Z":1},"qint":"-8","quint":"9","qbool":"true","qtext":"\"a\""}`
	var value everything
	require.NoError(t, Strict.Decode([]byte(input), &value))
	output, err := Encode(value)
	require.NoError(t, err)
	require.Equal(t, input, string(output))

	for _, nothing := range []string{"", " null ", "{}"} {
		part := Part{Byte: 1}
		require.NoError(t, Strict.Decode([]byte(nothing), &part))
		require.Equal(t, Part{Byte: 1}, part)
	}
	rest, err := Strict.DecodePrefix([]byte("{}\n\xff"), new(Part))
	require.NoError(t, err)
	require.Equal(t, "\n\xff", string(rest))
}

func TestEncodeRefusesWhatJSONCannotHold(t *testing.T) {
	loop, list, names := new(everything), []any{nil}, map[string]any{}
	loop.Next, list[0], names[""] = loop, list, names
	for _, value := range []any{loop, list, names, math.NaN(), math.Inf(1), func() {}, raw{"{"}, map[bool]int(nil)} {
		_, err := Encode(value)
		require.Error(t, err)
	}
}

func FuzzStrict(f *testing.F) {
	f.Add([]byte(`{"amount":1,"any":[{"a":"\ud83d\ude00"}],"qint":"1","raw":{"a":1},"ints":{"1":[]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var strict, legacy everything
		if Strict.Decode(data, &strict) == nil {
			require.NoError(t, Legacy.Decode(data, &legacy))
			require.Equal(t, legacy, strict)
		}
	})
}

func TestLiteralBytesAreCountedAsOneByOne(t *testing.T) {
	for pair := range 1 << 16 {
		for _, at := range []int{0, 3, 7, 15, 17} {
			text := []byte("0123456789abcdefghi")
			text[at], text[at+1] = byte(pair), byte(pair>>8)
			want := 0
			for want < len(text) && literal[text[want]] {
				want++
			}
			if got := literalLength(text); got != want {
				t.Fatalf("%q has %d, not %d", text, want, got)
			}
		}
	}
}

func BenchmarkStrict(b *testing.B) { benchmark(b, Strict.Decode, Encode) }

func benchmark(b *testing.B, decode func([]byte, any) error, encode func(any) ([]byte, error)) {
	type payment struct {
		Chain  uint32        `json:"chain"`
		To     sig.PublicKey `json:"to"`
		Amount uint64        `json:"amount"`
	}
	type args struct {
		Send  []payment `json:"send"`
		Price int64     `json:"price"`
	}
	value := args{[]payment{{2, sig.PublicKey{1}, 500}}, 1000}
	data, _ := encode(value)
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if err := decode(data, new(args)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			_, _ = encode(value)
		}
	})
}
