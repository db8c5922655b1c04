package record_test

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/record"
)

func inputOf(function, args string) ([]byte, error) {
	call := record.Call{Function: function}
	if err := json.Unmarshal([]byte(args), &call.Args); err != nil {
		return nil, err
	}
	return call.Input()
}

func TestArgumentsEncodeAsGoEthereumHasThem(t *testing.T) {
	type order struct {
		A uint8
		B []string
	}
	parsed, err := abi.JSON(strings.NewReader(`[{"type":"function","name":"none"}, {"type":"function","name":"f","inputs":[
		{"type":"address"}, {"type":"uint256"}, {"type":"bytes"}, {"type":"int8[2]"}, {"type":"bool"}, {"type":"bytes2[][2]"}, {"type":"int256"},
		{"type":"tuple[]","components":[{"name":"a","type":"uint8"}, {"name":"b","type":"string[]"}]}]}]`))
	require.NoError(t, err)
	want, err := parsed.Pack("f", common.Address{0xab}, abi.MaxUint256, []byte{}, [2]int8{-128, 127}, true, [2][][2]byte{{{1, 2}}, {}},
		big.NewInt(-1), []order{{255, []string{"0x12", "", strings.Repeat("é", 17)}}, {}})
	require.NoError(t, err)
	got, err := inputOf(parsed.Methods["f"].Sig, `["`+common.Address{0xab}.Hex()+`", "`+abi.MaxUint256.String()+`", "0x", ["-128", "127"],
		"true", [["0x0102"], []], "-1", [["255", ["0x12", "", "`+strings.Repeat("é", 17)+`"]], ["0", []]]]`)
	require.NoError(t, err)
	require.Equal(t, want, got)

	got, err = inputOf("none()", "null")
	require.NoError(t, err)
	require.Equal(t, parsed.Methods["none"].ID, got)
}

func TestAnArgumentThatCouldBeMisreadIsRefused(t *testing.T) {
	for kind, values := range map[string][]string{
		"uint8": {`"256"`, `"-1"`, `"01"`, `"+1"`, `"0x01"`, `""`, `1`, `["1"]`, `"1","1"`}, "int8": {`"128"`, `"-129"`, `"-0"`},
		"uint": {`"1"`}, "uint7": {`"1"`}, "address": {`"0x01"`}, "bytes2": {`"0x01"`, `"0102"`}, "bytes": {`"0x1"`}, "bool": {`"1"`, `true`},
		"bool[2]": {`["true"]`}, "(bool,bool)": {`["true"]`},
		"bool[]":                          {`[` + strings.Join(slices.Repeat([]string{`"true"`}, 3000), ",") + `]`},
		"bool" + strings.Repeat("[]", 20): {strings.Repeat("[", 20) + strings.Repeat("]", 20)},
	} {
		for _, value := range values {
			_, err := inputOf("f("+kind+")", "["+value+"]")
			require.Error(t, err, "%s %s", kind, value)
		}
	}
}

func FuzzInput(f *testing.F) {
	f.Add("f((uint8,string[])[],int16[1],bytes)", `[[["1",["a"]]],["-2"],"0x01"]`)
	f.Fuzz(func(t *testing.T, function, args string) {
		if input, err := inputOf(function, args); err == nil && function != "" {
			require.Equal(t, 4, len(input)%32)
		}
	})
}
