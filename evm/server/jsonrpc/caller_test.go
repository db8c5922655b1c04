package jsonrpc

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

type callerAPI struct{}

func (callerAPI) Caller(ctx context.Context) Caller { return CallerOf(ctx) }

func TestEachMachineIsOneCallerOfItsOwn(t *testing.T) {
	s := NewServer()
	s.Register("t", Waiting, callerAPI{})
	callerAt := func(remote, forwarded string) string {
		r, w := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(callOf("t_caller", ""))), httptest.NewRecorder()
		r.RemoteAddr = remote + ":1"
		r.Header.Set("X-Forwarded-For", forwarded)
		s.ServeHTTP(w, r)
		return w.Body.String()
	}
	direct, proxied, forged, subnet := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for i := range 250 {
		address := fmt.Sprint("192.0.2.", i)
		direct[callerAt(address, "")], proxied[callerAt("127.0.0.1", "198.51.100.1, "+address)] = true, true
		forged[callerAt("198.51.100.1", address)], subnet[callerAt(fmt.Sprintf("[2001:db8::%d]", i), "")] = true, true
	}
	assert.Equal(t, []int{250, 250, 1, 1}, []int{len(direct), len(proxied), len(forged), len(subnet)})
}
