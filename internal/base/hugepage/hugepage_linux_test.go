package hugepage

import (
	"bytes"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestEachTakerGetsAnAlignedPageOfZerosOfItsOwn(t *testing.T) {
	var pages [4][4][]byte
	var takers sync.WaitGroup
	for i := range pages {
		takers.Go(func() {
			for k := range pages[i] {
				pages[i][k] = Take()
				next.Lock()   // so that some get a page that was touched ahead
				next.Unlock() //nolint:staticcheck // it only waits
			}
		})
	}
	takers.Wait()
	for i := range pages {
		for _, page := range pages[i] {
			require.Zero(t, uintptr(unsafe.Pointer(&page[0]))%Bytes)
			require.Equal(t, Bytes, bytes.Count(page, []byte{0}))
			page[0] = 1
			t.Cleanup(func() { Release(unsafe.Pointer(&page[0])) })
		}
	}
}
