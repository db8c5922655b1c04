package appjson

import (
	"math/rand/v2"
	"strings"
)

var (
	sampleNames = strings.Fields(`small byte text Tie deep flag Twice Once Seen Unset amount AMOUNT Amount ké Ké KÉ Void -
		Hidden <signed> word even raw nested unnamed float half number message time big bytes letters pair parts next
		pointer any stringer names ints uints words times floats messages channel qint quint qfloat qbool qtext qnumber
		qword qeven qpointer qlist \u0061mount ſmall 1 01 +1 -0 300 bad a A \ud800 \ud83e\udee8\ud83e\udee9\u0007
		2020-01-02T03:04:05Z`)
	sampleScalars = append(strings.Fields(`null true false 0 -0 1 -1 12 127 128 -129 256 1.0 1e2 0.1 1e-7 1e-6 1e21 1e39
		1e999 -1E+2 18446744073709551615 18446744073709551616 -9223372036854775808 "" "a" "bad" "é<>&\u2028\/" "AQI="
		"AQJ=" "AQ\nI=" "AQI" "\ud800" "\ud83d\ude00" "\udc00\ud800x" "\b\f\u0000\"\\" "12" "007" "-" "-Inf" "0x1p2"
		"1e2" "true" "tru" "null" "nil" "{}" "\"a\"" "\"a" "\"\\'\"" "\"\\\\'\"" "\"bad\"" "\"12\"" "\"\\ud800\""
		"2020-01-02T03:04:05Z"`), "\"\xff\"", `"12 "`, `" 12"`, `"\"a\" "`, "\"\u2029 \"")
	sampleNoise = append(strings.Fields(`{ } [ ] , : " \ x 0 . e - nul \u12 {}`), " ", "\x00", "\n", "\ufeff", "\f")
)

func pick(r *rand.Rand, from []string) string { return from[r.IntN(len(from))] }

// sample makes an object that is likely to reach the fields of everything, and now and then damages it.
func sample(r *rand.Rand) string {
	text := sampleValue(r, 0, pick(r, sampleNames))
	if r.IntN(8) == 0 {
		at := r.IntN(len(text) + 1)
		return text[:at] + pick(r, sampleNoise) + text[min(at+r.IntN(2), len(text)):]
	}
	return text
}

func sampleValue(r *rand.Rand, depth int, favorite string) string {
	kind := r.IntN(4 + depth*depth)
	if depth == 0 && r.IntN(10) > 0 {
		kind = 0
	} else if kind > 1 {
		return pick(r, sampleScalars)
	}
	var items []string
	for range r.IntN(4) {
		item := sampleValue(r, depth+1, pick(r, []string{"text", "byte", "1", "a", "A"}))
		if kind == 0 {
			item = `"` + pick(r, []string{favorite, favorite, pick(r, sampleNames)}) + pick(r, []string{`":`, `" : `}) + item
		}
		items = append(items, item)
	}
	return "{["[kind:kind+1] + strings.Join(items, pick(r, []string{",", " , "})) + "}]"[kind:kind+1]
}
