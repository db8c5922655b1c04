package archive

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// StartServer runs SeaweedFS on eight ports of loopback, and returns the settings of a bucket in it. It skips the test
// without that program, unless $WEED names it.
func StartServer(t testing.TB, port int) (Settings, *os.Process) {
	program := os.Getenv("WEED")
	if program == "" {
		if program, _ = exec.LookPath("weed"); program == "" {
			t.Skip("needs SeaweedFS: put weed on the PATH, or set WEED")
		}
	}
	const host = "127.0.0.1"
	dir := t.TempDir()
	s := Settings{
		Endpoint: fmt.Sprintf("http://%s:%d", host, port), Bucket: "old", Credentials: filepath.Join(dir, "s3.key"),
	}
	require.NoError(t, os.WriteFile(s.Credentials, []byte("test-id:test-secret\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(`{"identities": [{"name": "test",
		"credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}], "actions": ["Admin"]}]}`), 0o600))
	args := []string{
		"server", "-dir=.", "-ip=" + host, "-master.telemetry=false", "-master.peers=none", "-volume.minFreeSpace=0",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i),
			fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	server := exec.Command(program, args...)
	server.Dir, server.Env = dir, []string{"HOME=" + dir}
	// A test may freeze it, and the kernel thaws all of a process group whose shell has ended.
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	b := newBucket(s.Endpoint, "us-east-1", s.Bucket, s.Credentials)
	require.Eventually(t, func() bool {
		_, err := b.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &s.Bucket})
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	// A new server takes one write, and then stalls or fails others for some 15 s while it makes its volumes.
	write := func() bool {
		return b.put(t.Context(), "first", io.NewSectionReader(strings.NewReader("x"), 0, 1)) == nil
	}
	for range 2 {
		require.Eventually(t, write, time.Minute, 100*time.Millisecond)
	}
	return s, server.Process
}
