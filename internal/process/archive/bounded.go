package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"harborline.example/harborline/internal/core/node"
)

const (
	// A call may go without progress for patience, and a second more for each bufferedRate bytes of its size: buffers
	// on the way take an upload's last bytes long before the archive does.
	patience     = 10 * time.Second
	bufferedRate = 1 << 20
	// maxCalls bounds the calls that a hung file system can leave behind. Further ones fail at once, so it is more than a
	// node ever makes side by side.
	maxCalls = 256
)

var errStuck = errors.New("a call has made no progress for too long")

// place is node.Archive with calls that can be given up. They report their progress with noteProgress.
type place interface {
	put(ctx context.Context, name string, data *io.SectionReader) error
	get(ctx context.Context, name string, offset int64, length int) ([]byte, error)
	list(ctx context.Context, prefix string) ([]node.ArchivedFile, error)
	remove(ctx context.Context, name string) error
}

// bounded ends each call that makes no progress, even one that is stuck in a file system. A slow one may take any time.
type bounded struct {
	ctx    context.Context
	place  place
	prefix string
	calls  chan struct{}
}

func (b *bounded) Put(name string, data *io.SectionReader) error {
	_, err := call(b, data.Size(), func(ctx context.Context) (struct{}, error) {
		watched := io.NewSectionReader(watchedFile{ctx, data}, 0, data.Size())
		return struct{}{}, b.place.put(ctx, path.Join(b.prefix, name), watched)
	})
	return err
}

func (b *bounded) Get(name string, offset int64, length int) ([]byte, error) {
	return call(b, int64(length), func(ctx context.Context) ([]byte, error) {
		return b.place.get(ctx, path.Join(b.prefix, name), offset, length)
	})
}

func (b *bounded) List(prefix string) ([]node.ArchivedFile, error) {
	return call(b, 0, func(ctx context.Context) ([]node.ArchivedFile, error) {
		return b.place.list(ctx, path.Join(b.prefix, prefix))
	})
}

// Remove implements node.Remover.
func (b *bounded) Remove(name string) error {
	_, err := call(b, 0, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, b.place.remove(ctx, path.Join(b.prefix, name))
	})
	return err
}

// Peek implements node.Peeker.
func (b *bounded) Peek(name string) int64 {
	bucket, is := b.place.(*bucket)
	if !is || !bucket.tiered.Load() {
		return 0
	}
	size, _ := call(b, 0, func(ctx context.Context) (int64, error) { return bucket.peek(ctx, path.Join(b.prefix, name)), nil })
	return size
}

func call[T any](b *bounded, bytes int64, do func(context.Context) (T, error)) (none T, _ error) {
	select {
	case b.calls <- struct{}{}:
	default:
		return none, errors.New("too many calls to the archive are stuck")
	}
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	allowed := patience + time.Duration(bytes/bufferedRate)*time.Second
	stuck := time.AfterFunc(allowed, func() { cancel(errStuck) })
	defer stuck.Stop()
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = do(context.WithValue(ctx, progressKey{}, func() { stuck.Reset(allowed) }))
		<-b.calls
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, fmt.Errorf("the archive does not answer: %w", context.Cause(ctx))
	}
}

type progressKey struct{}

func noteProgress(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok {
		note()
	}
}

// watchedFile and watchedStream count each read as progress.
type (
	watchedFile struct {
		ctx  context.Context
		file io.ReaderAt
	}
	watchedStream struct {
		ctx    context.Context
		stream io.Reader
	}
)

func (w watchedFile) ReadAt(buf []byte, offset int64) (int, error) {
	defer noteProgress(w.ctx)
	return w.file.ReadAt(buf, offset)
}

func (w watchedStream) Read(buf []byte) (int, error) {
	defer noteProgress(w.ctx)
	return w.stream.Read(buf)
}
