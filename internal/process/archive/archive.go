// Package archive is the two kinds of node.Archive: a folder, and a bucket of an S3-compatible server.
//
// A bucket is reached only at the endpoint and with the key that the settings name. Nothing is taken from the
// environment, from a cloud's metadata service or from a default address.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	defaultKeep            = 16 << 30
	minSegment, maxSegment = 4 << 10, 1 << 30
	minScrub               = 1 << 20
)

// Settings are the [archive] table of a node's settings.
type Settings struct {
	Folder      string `toml:"folder,omitempty"`
	Endpoint    string `toml:"endpoint,omitempty"`
	Bucket      string `toml:"bucket,omitempty"`
	Region      string `toml:"region,omitempty"`
	Credentials string `toml:"credentials,omitempty"` // a file, which may be named from the node's folder
	Keep        string `toml:"keep,omitempty"`
	Segment     string `toml:"segment,omitempty"`
	Scrub       string `toml:"scrub,omitempty"`
	// AcceptSharedLoss is as in node.Archiving.
	AcceptSharedLoss bool `toml:"accept_shared_loss,omitempty"`
}

// Check returns an error that names the wrong key and its fix.
func (s *Settings) Check() error {
	endpoint, err := url.Parse(s.Endpoint)
	switch {
	case (s.Folder == "") == (s.Endpoint+s.Bucket+s.Region+s.Credentials == ""):
		return errors.New("archive: set either folder, or endpoint, bucket and credentials")
	case s.Folder != "" && !filepath.IsAbs(s.Folder):
		return errors.New(`archive.folder: give an absolute path, such as "/mnt/archive"`)
	case s.Folder != "":
	case err != nil || endpoint.Host == "" || endpoint.User != nil ||
		(endpoint.Scheme != "http" && endpoint.Scheme != "https"):
		return errors.New(`archive.endpoint: give the server's address, such as "https://s3.example.com"`)
	case s.Bucket == "":
		return errors.New("archive.bucket: name a bucket that exists")
	case s.Credentials == "":
		return errors.New("archive.credentials: name a file that holds ACCESS_KEY_ID:SECRET_ACCESS_KEY")
	}
	_, err = s.sizes()
	return err
}

func (s *Settings) sizes() (a node.Archiving, err error) {
	if a.KeepBytes, err = parseSize(s.Keep, defaultKeep); err != nil {
		return a, fmt.Errorf("archive.keep: %w", err)
	}
	segment, err := parseSize(s.Segment, 0)
	if err != nil || (s.Segment != "" && (segment < minSegment || segment > maxSegment)) {
		return a, errors.New(`archive.segment: give a size from "4KiB" to "1GiB"`)
	}
	a.SegmentBytes = int(segment)
	if a.ScrubBytes, err = parseSize(s.Scrub, 0); err != nil || (s.Scrub != "" && a.ScrubBytes < minScrub) {
		return a, errors.New(`archive.scrub: give the bytes for a day, from "1MiB" up`)
	}
	return a, nil
}

// Open prepares the archive of the node whose folder is dir, without calling it: a node starts while its archive
// is down. All names of a seat's part start with its prefix. Once ctx ends, every call fails at once.
func (s *Settings) Open(ctx context.Context, dir string, self wire.NodeID, prefixOf func(seat wire.NodeID) string) (node.Archiving, error) {
	if err := s.Check(); err != nil {
		return node.Archiving{}, err
	}
	a, _ := s.sizes()
	var inner place = folder(s.Folder)
	if s.Folder == "" {
		file := s.Credentials
		if !filepath.IsAbs(file) {
			file = filepath.Join(dir, file)
		}
		if _, err := readCredentials(file); err != nil {
			return a, fmt.Errorf("archive.credentials: %w", err)
		}
		inner = newBucket(s.Endpoint, cmp.Or(s.Region, "us-east-1"), s.Bucket, file)
	}
	calls := make(chan struct{}, maxCalls)
	a.PartOf = func(seat wire.NodeID) node.Archive { return &bounded{ctx, inner, prefixOf(seat), calls} }
	a.Archive, a.AcceptSharedLoss = a.PartOf(self), s.AcceptSharedLoss
	return a, nil
}
