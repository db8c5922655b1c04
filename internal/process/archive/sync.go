package archive

import (
	"context"
	"errors"
	"path"
)

// Sync implements node.Syncer. A bucket shows only what is durable.
func (b *bounded) Sync(name string) error {
	f, is := b.place.(folder)
	if !is {
		return nil
	}
	_, err := call(b, 0, func(context.Context) (struct{}, error) {
		err := f.syncName(path.Join(b.prefix, name)) // put syncs the content before it gives the name
		if err != nil {
			err = errors.New(err.Error()) // or a missing mount would pass for a missing file
		}
		return struct{}{}, err
	})
	return err
}
