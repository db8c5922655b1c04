package host

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/core/node"
)

// disk is the host's direct writes. The kernel is asked for them at the first one, since a gateway has none.
type disk struct {
	asked bool
	aio   *aio // nil unless the kernel has agreed
}

// WriteDirect implements node.Env.
func (h *Host) WriteDirect(file vfs.File, data []byte, offset int64, done func(error)) {
	if h.stopped {
		return
	}
	if d := &h.disk; !d.asked {
		d.asked = true
		var err error
		if d.aio, err = newAIO(h.Wake); err != nil {
			h.cfg.Log.Info("the system refuses asynchronous writes, so threads will wait for the disk", "error", err)
		}
	}
	if began, written := h.Now(), done; steps.On() {
		done = func(err error) {
			steps.Since(steps.Writing, began)
			written(err)
		}
	}
	if h.disk.aio == nil || !h.disk.aio.submit(file.Fd(), data, offset, done) {
		h.queue.add(func() { done(node.ErrWouldBlock) })
	}
}

func (d *disk) reap(stopped *bool) {
	if d.aio != nil {
		d.aio.reap(stopped)
	}
}

// closeIfIdle is close, unless that could wait for a disk that hangs.
func (d *disk) closeIfIdle() error {
	if d.aio == nil || d.aio.pending > 0 {
		return nil
	}
	return d.close()
}

func (d *disk) close() error {
	a := d.aio
	if d.aio = nil; a == nil {
		return nil
	}
	return a.close()
}
