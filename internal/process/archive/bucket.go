package archive

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/textfile"
	"harborline.example/harborline/internal/core/node"
)

// bucket is an archive on an S3-compatible server.
type bucket struct {
	client    *s3.Client
	name      string
	transport *http.Transport
	tiered    atomic.Bool // some object has been seen in Intelligent-Tiering
}

func readCredentials(file string) (key aws.Credentials, err error) {
	if err := system.CheckPrivate(file, 0o600); err != nil {
		return key, err
	}
	text, err := textfile.Read(file)
	key.AccessKeyID, key.SecretAccessKey, _ = strings.Cut(strings.TrimSpace(string(text)), ":")
	if err == nil && !key.HasKeys() {
		err = fmt.Errorf("%s must hold ACCESS_KEY_ID:SECRET_ACCESS_KEY", file)
	}
	return key, err
}

// newBucket reads the file of credentials for each request, so a new key needs no restart.
func newBucket(endpoint, region, name, credentials string) *bucket {
	key := func(context.Context) (aws.Credentials, error) {
		key, err := readCredentials(credentials)
		if err != nil { // flattened, so that it is never taken for a file that the bucket lacks
			return key, errors.New(err.Error())
		}
		return key, nil
	}
	// Over HTTP/1.1 a call that is given up closes its connection. HTTP/2 would keep a dead one for all later calls.
	transport := &http.Transport{MaxIdleConnsPerHost: maxCalls, IdleConnTimeout: time.Minute, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(true)
	return &bucket{transport: transport, name: name, client: s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(key),
		HTTPClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		APIOptions: []func(*middleware.Stack) error{leaveEncodingUnsigned},
		Retryer:    aws.NopRetryer{}, // each caller has its own way to try again
		// The SDK's own checksums go in a trailer, which not every server knows. So put gives a Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}
}

// leaveEncodingUnsigned has the SDK set Accept-Encoding only after it has signed, since Google's front end changes that header.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	step, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(step, middleware.After)
}

// hangUpIfStuck closes the idle connections after a call that got no answer, since they have likely died with its own.
func (b *bucket) hangUpIfStuck(ctx context.Context) {
	if errors.Is(context.Cause(ctx), errStuck) {
		b.transport.CloseIdleConnections()
	}
}

// put sends a checksum, without which a bucket under Object Lock refuses an upload.
func (b *bucket) put(ctx context.Context, name string, data *io.SectionReader) error {
	defer b.hangUpIfStuck(ctx)
	sum := md5.New()
	if _, err := io.Copy(sum, io.NewSectionReader(data, 0, data.Size())); err != nil {
		return err
	}
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: &name, Body: data, ContentLength: new(data.Size()),
		ContentMD5: new(base64.StdEncoding.EncodeToString(sum.Sum(nil))),
	}, s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	return err
}

func (b *bucket) get(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	defer b.hangUpIfStuck(ctx)
	span := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(length)-1)
	reply, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &name, Range: &span})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		switch refusal.ErrorCode() {
		case "NoSuchKey":
			return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
		case "InvalidRange":
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StorageClass == types.StorageClassIntelligentTiering {
		b.tiered.Store(true)
	}
	if offset > 0 && !strings.HasPrefix(aws.ToString(reply.ContentRange), fmt.Sprintf("bytes %d-", offset)) {
		return nil, errors.New("the server does not honour ranges") // which HTTP allows it
	}
	// An answer that breaks off is a failure, and one that says it is short is the file's end, unless it names a longer file.
	wanted := length
	if reply.ContentLength != nil && *reply.ContentLength >= 0 {
		length = int(min(int64(length), *reply.ContentLength))
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(watchedStream{ctx, reply.Body}, data); err != nil {
		return nil, err
	}
	_, total, _ := strings.Cut(aws.ToString(reply.ContentRange), "/")
	if size, _ := strconv.ParseInt(total, 10, 64); length == wanted || size <= offset+int64(length) {
		return data, nil
	} else if length == 0 {
		return nil, errors.New("the server gives an empty range")
	}
	rest, err := b.get(ctx, name, offset+int64(length), wanted-length)
	return append(data, rest...), err
}

// peek is for Intelligent-Tiering, where GetObject moves an object back to the dearest tier, and HeadObject does not.
func (b *bucket) peek(ctx context.Context, name string) int64 {
	defer b.hangUpIfStuck(ctx)
	reply, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &name})
	if err != nil || reply.StorageClass != types.StorageClassIntelligentTiering || reply.ArchiveStatus != "" {
		return 0
	}
	return aws.ToInt64(reply.ContentLength)
}

// coldClasses may need a restore before a read. A list does not show the tier that Intelligent-Tiering has put an object in.
var coldClasses = []types.ObjectStorageClass{
	types.ObjectStorageClassGlacier, types.ObjectStorageClassDeepArchive, types.ObjectStorageClassIntelligentTiering,
}

// list returns all the files or fails, since a restore takes the last one that it is shown for the log's end.
func (b *bucket) list(ctx context.Context, prefix string) (files []node.ArchivedFile, _ error) {
	defer b.hangUpIfStuck(ctx)
	var last, token string
	listed, tokens := map[string]bool{}, map[string]bool{}
	for more := true; more; noteProgress(ctx) {
		page, err := b.listPage(ctx, prefix, last, token)
		if refusal, ok := errors.AsType[smithy.APIError](err); ok && len(tokens)+len(files) == 0 &&
			(refusal.ErrorCode() == "AccessDenied" || refusal.ErrorCode() == "NotImplemented") {
			return nil, fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
		} else if err != nil {
			return nil, err
		}
		before := len(files)
		for _, object := range page.Contents {
			if last = aws.ToString(object.Key); listed[last] {
				continue
			}
			if listed[last] = true; object.StorageClass == types.ObjectStorageClassIntelligentTiering {
				b.tiered.Store(true)
			}
			files = append(files, node.ArchivedFile{
				Name: path.Base(last), Size: aws.ToInt64(object.Size), Stored: aws.ToTime(object.LastModified),
				Locked: slices.Contains(coldClasses, object.StorageClass),
			})
		}
		token = aws.ToString(page.NextContinuationToken)
		if page.IsTruncated == nil && page.Name == nil && page.KeyCount == nil && token == "" && len(page.Contents) == 0 { // such as an empty body, or a proxy's own page
			return nil, errors.New("the server's answer is no list of files")
		}
		more = aws.ToBool(page.IsTruncated) || (page.IsTruncated == nil && token != "")
		if more && (tokens[token] || (token == "" && len(files) == before)) {
			return nil, errors.New("the server cuts its list of files short, and does not give the rest")
		} else if token != "" {
			tokens[token] = true
		}
	}
	return files, nil
}

// listPage goes on from a token. A server that has cut a page short and given none knows only the first version of the call, which
// goes on from the last key.
func (b *bucket) listPage(ctx context.Context, prefix, last, token string) (*s3.ListObjectsV2Output, error) {
	ask := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix}
	if token != "" {
		ask.ContinuationToken = &token
	} else if last != "" {
		page, err := b.client.ListObjects(ctx, &s3.ListObjectsInput{Bucket: &b.name, Prefix: &prefix, Marker: &last})
		if err != nil {
			return nil, err
		}
		return &s3.ListObjectsV2Output{Name: page.Name, Contents: page.Contents, IsTruncated: page.IsTruncated}, nil
	}
	return b.client.ListObjectsV2(ctx, ask)
}

func (b *bucket) remove(ctx context.Context, name string) error {
	defer b.hangUpIfStuck(ctx)
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &name})
	return err
}
