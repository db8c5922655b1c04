package archive

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowLine takes an upload in steps of 64 KiB, with a pause before each.
type slowLine struct {
	place
	pause time.Duration
}

func (s slowLine) put(ctx context.Context, _ string, data *io.SectionReader) error {
	for {
		select {
		case <-time.After(s.pause):
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := io.CopyN(io.Discard, data, 64<<10); err != nil {
			return nil //nolint:nilerr // the end of the data
		}
	}
}

func TestOnlyACallWithoutProgressIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		put := func(pause time.Duration) error {
			b := &bounded{t.Context(), slowLine{pause: pause}, "", make(chan struct{}, maxCalls)}
			return b.Put("segment", io.NewSectionReader(bytes.NewReader(make([]byte, 4<<20)), 0, 4<<20))
		}
		require.NoError(t, put(2*time.Second))
		require.Error(t, put(time.Minute))
	})
}

func TestACallThatIsGivenUpTakesItsConnectionWithIt(t *testing.T) {
	ctx, giveUp := context.WithCancelCause(t.Context())
	peers := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peers <- r.RemoteAddr; ctx.Err() == nil {
			giveUp(errStuck)
			<-r.Context().Done()
			panic(http.ErrAbortHandler) // an answer could still reach a client that is closing
		}
		_, _ = io.WriteString(w, "x")
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	b := newBucket(server.URL, "us-east-1", "b", someKey(t))
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trust.NextProtos = nil
	b.transport.TLSClientConfig, b.transport.ForceAttemptHTTP2 = trust, true
	_, err := b.get(ctx, "segment", 0, 1)
	require.Error(t, err)
	_, err = b.get(t.Context(), "segment", 0, 1)
	require.NoError(t, err)
	require.NotEqual(t, <-peers, <-peers)
}

// heldFile runs a function before it gives its bytes.
type heldFile struct {
	*strings.Reader
	meanwhile func()
}

func (h heldFile) ReadAt(buf []byte, offset int64) (int, error) {
	h.meanwhile()
	return h.Reader.ReadAt(buf, offset)
}

func putAfter(f folder, meanwhile func()) error {
	return f.put(context.Background(), "log/1", io.NewSectionReader(heldFile{strings.NewReader("whole"), meanwhile}, 0, 5))
}

func TestATryPublishesOnlyItsOwnDraft(t *testing.T) {
	f := folder(t.TempDir())
	begun, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	require.NoError(t, putAfter(f, func() {
		go func() { ended <- putAfter(f, func() { close(begun); <-resume }) }()
		<-begun
	}))
	during, err := f.get(t.Context(), "log/1", 0, 10)
	close(resume)
	require.Error(t, <-ended, "its draft is gone")
	require.NoError(t, err)
	require.Equal(t, "whole", string(during))
	left, err := os.ReadDir(filepath.Join(string(f), "log"))
	require.NoError(t, err)
	require.Len(t, left, 1)
}

func TestAFolderThatGoesAwayDuringAPutIsNotMadeAgain(t *testing.T) {
	mount := t.TempDir()
	f := folder(filepath.Join(mount, "archive"))
	require.NoError(t, os.Mkdir(string(f), 0o700))
	require.Error(t, putAfter(f, func() { require.NoError(t, os.Rename(string(f), filepath.Join(mount, "detached"))) }))
	require.Error(t, putAfter(f, func() {}))
	require.NoDirExists(t, string(f))
}

func TestAFolderOfTheArchiveMayBeALink(t *testing.T) {
	const name = "network/node/log/1"
	for _, link := range []string{"network", "network/node", "network/node/log"} {
		f, elsewhere := folder(t.TempDir()), filepath.Join(t.TempDir(), "mounted")
		put := func() error { return f.put(t.Context(), name, io.NewSectionReader(strings.NewReader("whole"), 0, 5)) }
		require.NoError(t, os.MkdirAll(filepath.Dir(f.path(link)), 0o700))
		require.NoError(t, os.Symlink(elsewhere, f.path(link)))
		require.Error(t, put())
		require.NoDirExists(t, elsewhere, "what a link leads to may not be mounted")

		require.NoError(t, os.Mkdir(elsewhere, 0o700))
		require.NoError(t, put(), link)
		data, err := f.get(t.Context(), name, 0, 10)
		require.NoError(t, err)
		require.Equal(t, "whole", string(data))
	}
}
