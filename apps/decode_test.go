package apps_test

import (
	"strings"
	"testing"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
)

func BenchmarkDecodeCall(b *testing.B) {
	a := exchange.New()
	for _, call := range [][2]string{
		{bank.CallTransfer, `{"to":"` + strings.Repeat("a7", 32) + `","amount":57}`},
		{exchange.CallOrder, `{"market":3,"side":"buy","price":1150,"id":123456,"size":4}`},
	} {
		b.Run(call[0], func(b *testing.B) {
			args := []byte(call[1])
			for b.Loop() {
				a.DecodeCall(call[0], args)
			}
		})
	}
}
