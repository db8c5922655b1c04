package access

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// rereadEvery is how soon a renewed certificate is served, or a change of the API keys counts, without a restart.
const rereadEvery = time.Second

// TLS returns the configuration that serves the settings' certificate, or nil if they have none.
func (s *Settings) TLS(log *slog.Logger, registry prometheus.Registerer) (*tls.Config, error) {
	if s.TLSCertificate == "" {
		return nil, nil
	}
	files := &certificateFiles{settings: s, log: log}
	if err := files.read(); err != nil {
		return nil, err
	}
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "harborline_api_certificate_expiry_timestamp_seconds", Help: "When the TLS certificate expires.",
	}, func() float64 { return float64(files.newest().Leaf.NotAfter.Unix()) })
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return files.newest(), nil },
	}, nil
}

type certificateFiles struct {
	settings *Settings
	log      *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	readAt  time.Time
	failing bool
}

func (f *certificateFiles) read() error {
	f.readAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.settings.TLSCertificate, f.settings.TLSKey)
	if err != nil {
		return fmt.Errorf("tls_certificate, tls_key: %w: give a certificate chain and its key, in PEM", err)
	}
	f.current = &certificate
	return nil
}

// newest keeps to the last sound pair while the files are not one, as in the middle of a renewal.
func (f *certificateFiles) newest() *tls.Certificate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) > rereadEvery {
		err := f.read()
		if err != nil && !f.failing {
			f.log.Warn("serving the previous certificate", "error", err)
		}
		f.failing = err != nil
	}
	return f.current
}
